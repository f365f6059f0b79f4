package test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/test/must"
)

const password = "p@ss: w#rd"

// makeCertificate writes both.pem, a key and its certificate. That serves as the authority, and for servers and clients.
func makeCertificate() {
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	self := &x509.Certificate{
		Subject: pkix.Name{CommonName: "test"}, IPAddresses: []net.IP{loopback, net.IPv4(127, 0, 0, 1)}, IsCA: true, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
	}
	both := append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))}),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must.Get(x509.CreateCertificate(rand.Reader, self, self, key.Public(), key))})...)
	fatalOn(os.WriteFile(inScratch("both.pem"), both, 0o600))
}

// broker is one Kafka node. Its secure address wants TLS, a client's certificate and a password.
type broker struct {
	added int // other brokers
	*process
	dir, address, secure string
	client               *kgo.Client
	admin                *kadm.Client
	killable             bool
}

const brokerSettings = `
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@%[1]s
listeners=CONTROLLER://%[1]s,PLAINTEXT://%[2]s,SASL_SSL://%[3]s
controller.listener.names=CONTROLLER
listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL
log.dirs=%[4]s/kafka
auto.create.topics.enable=false
group.initial.rebalance.delay.ms=0
broker.session.timeout.ms=4000
broker.heartbeat.interval.ms=500
offsets.topic.num.partitions=1
offsets.topic.replication.factor=1
transaction.state.log.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
ssl.keystore.type=PEM
ssl.keystore.location=%[5]s
ssl.truststore.type=PEM
ssl.truststore.location=%[5]s
sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-512
listener.name.sasl_ssl.ssl.client.auth=required
listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_connect="%[6]s";
listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
`

func startBroker(dir string) *broker {
	b := &broker{dir: dir, address: newAddress(), secure: newAddress()}
	fatalOn(os.WriteFile(dir+"/kafka.properties", fmt.Appendf(nil, brokerSettings, newAddress(), b.address, b.secure, dir, inScratch("both.pem"), password), 0o600))
	formatBroker(dir)
	b.client = must.Get(kgo.NewClient(kgo.SeedBrokers(b.address), kgo.MetadataMinAge(100*time.Millisecond), kgo.ProducerBatchMaxBytes(4<<20), kgo.UnknownTopicRetries(-1)))
	b.admin = kadm.NewClient(b.client)
	b.start()
	return b
}

// ownBroker is for a test that kills it.
func ownBroker(t *testing.T) *broker {
	b := startBroker(t.TempDir())
	b.killable = true
	t.Cleanup(func() { b.client.Close(); _ = b.end(syscall.SIGKILL) })
	return b
}

// addBroker gives a test's own broker another one, and waits for it. That can be killed and started.
func (b *broker) addBroker(t *testing.T) *broker {
	dir := t.TempDir()
	b.added++
	settings := fmt.Appendf(must.Get(os.ReadFile(b.dir+"/kafka.properties")), "process.roles=broker\nnode.id=%d\nlisteners=PLAINTEXT://%s\nlog.dirs=%s/kafka\n", 1+b.added, newAddress(), dir)
	must.Do(t, os.WriteFile(dir+"/kafka.properties", settings, 0o600))
	formatBroker(dir)
	second := &broker{dir: dir, client: b.client}
	second.start()
	t.Cleanup(func() { _ = second.end(syscall.SIGKILL) })
	eventually(t, 1+b.added, func() any { return len(must.Get(b.admin.ListBrokers(t.Context()))) })
	return second
}

func formatBroker(dir string) {
	complete(java("kafka.tools.StorageTool", "format", "--cluster-id", "a2VlbGhhdWwtY29ubmVjdA", "--config", dir+"/kafka.properties"))
}

func (b *broker) start() {
	b.process = start(java("kafka.Kafka", b.dir+"/kafka.properties"), b.dir+"/kafka.log", syscall.SIGKILL)
	fatalOn(poll(func() error { return b.client.Ping(context.Background()) }))
}

func java(args ...string) *exec.Cmd {
	options := []string{"-Xmx768m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Djava.io.tmpdir=" + scratch,
		"-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", "../../out/kafka/*"}
	return exec.Command("java", append(options, args...)...)
}

// startPostgres returns the address of a server that wants TLS and a password.
func startPostgres() string {
	programs := must.Get(filepath.Glob("/usr/lib/postgresql/*/bin")) // where Debian keeps them
	os.Setenv("PATH", os.Getenv("PATH")+":"+append(programs, "/usr/bin")[0])
	dir, address := inScratch("postgres"), newAddress()
	fatalOn(os.Mkdir(dir, 0o700))
	for name, text := range map[string]string{"password": password, "hba": "hostssl all all all scram-sha-256", "both.pem": string(must.Get(os.ReadFile(inScratch("both.pem"))))} {
		fatalOn(os.WriteFile(dir+"/"+name, []byte(text), 0o600))
	}
	var owner *syscall.Credential
	if os.Geteuid() == 0 { // as which it will not run
		u := must.Get(user.Lookup("postgres"))
		owner = &syscall.Credential{Uid: uint32(must.Get(strconv.Atoi(u.Uid))), Gid: uint32(must.Get(strconv.Atoi(u.Gid)))}
		complete(exec.Command("chown", "-R", "postgres", dir))
	}
	command := func(name string, args ...string) *exec.Cmd {
		c := exec.Command(name, append(args, "-D", dir+"/data")...)
		c.Dir, c.SysProcAttr = dir, &syscall.SysProcAttr{Credential: owner}
		return c
	}
	host, port, _ := net.SplitHostPort(address)
	complete(command("initdb", "--username=connect", "--pwfile=password", "--encoding=UTF8", "--no-locale", "--no-sync"))
	start(command("postgres", "-h", host, "-p", port, "-k", "", "--hba_file="+dir+"/hba", "--ssl=on", "--ssl_cert_file="+dir+"/both.pem", "--ssl_key_file="+dir+"/both.pem"),
		inScratch("postgres.log"), syscall.SIGQUIT)
	fatalOn(poll(func() error { return query(address, "postgres", "SELECT", nil) }))
	return address
}

func databaseURL(address, database string) string {
	return fmt.Sprintf("postgres://connect@%s/%s?sslmode=verify-full&sslrootcert=%s", address, database, inScratch("both.pem"))
}

// query runs a statement on a connection of its own, and gives its rows unless those are nil.
func query(address, database, statement string, rows *[][]any) error {
	ctx, settings := context.Background(), must.Get(pgx.ParseConfig(databaseURL(address, database)))
	settings.Password = password
	db, err := pgx.ConnectConfig(ctx, settings)
	if err != nil {
		return err
	}
	defer db.Close(ctx)
	answer, _ := db.Query(ctx, statement)
	all, err := pgx.CollectRows(answer, func(row pgx.CollectableRow) ([]any, error) { return row.Values() })
	if rows != nil {
		*rows = all
	}
	return err
}
