package archive_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// s3Server is a process of SeaweedFS on a loopback address, with one bucket.
type s3Server struct {
	t         *testing.T
	weed, dir string
	ip        string
	ports     [8]int
	process   *exec.Cmd
}

const identities = `{"identities": [
	{"name": "operator", "credentials": [{"accessKey": "id", "secretKey": "secret"}],
		"actions": ["Admin", "Read", "Write", "List"]}
]}`

// startS3 also sets the variables by which commands and nodes find it, and nothing else.
func startS3(t *testing.T) *s3Server {
	weed, err := exec.LookPath("weed")
	clustertest.Need(t, "SeaweedFS", err)
	s := &s3Server{t: t, weed: weed, dir: t.TempDir(),
		ip: fmt.Sprintf("127.106.%d.%d", os.Getpid()/250%250, os.Getpid()%250+1)}
	for i := range s.ports {
		s.ports[i] = 10_000 + os.Getpid()%1000*len(s.ports) + i // it also names sockets in /tmp by these
	}
	must.Do(t, os.WriteFile(filepath.Join(s.dir, "identities.json"), []byte(identities), 0o600))
	for name, value := range map[string]string{
		"ENDPOINT_URL_S3": "http://" + s.addr(), "ACCESS_KEY_ID": "id", "SECRET_ACCESS_KEY": "secret",
		"REGION":                "us-east-1",
		"EC2_METADATA_DISABLED": "true", "CONFIG_FILE": os.DevNull, "SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv("AWS_"+name, value)
	}
	t.Cleanup(func() {
		s.kill()
		clustertest.ShowLogs(t, s.dir)
	})
	s.start()
	return s
}

func (s *s3Server) addr() string { return net.JoinHostPort(s.ip, fmt.Sprint(s.ports[0])) }

// start returns once the server takes objects.
func (s *s3Server) start() {
	args := []string{
		"server", "-dir=" + s.dir, "-ip=" + s.ip, "-ip.bind=" + s.ip, "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=30", "-volume.minFreeSpace=0",
		"-s3", "-s3.ip.bind=" + s.ip, "-s3.port.iceberg=0", "-s3.config=" + filepath.Join(s.dir, "identities.json"),
		"-s3.localSocket=" + filepath.Join(s.dir, "s3.sock"),
		"-filer.localSocket=" + filepath.Join(s.dir, "filer.sock"),
	}
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, s.ports[2*i]),
			fmt.Sprintf("-%s.port.grpc=%d", part, s.ports[2*i+1]))
	}
	log := must.Get(os.OpenFile(filepath.Join(s.dir, "weed.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	s.process = exec.Command(s.weed, args...)
	s.process.Dir, s.process.Stdout, s.process.Stderr = s.dir, log, log
	s.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must.Do(s.t, s.process.Start())

	client := must.Get(minio.New(s.addr(), &minio.Options{
		Creds:  credentials.NewStaticV4("id", "secret", ""),
		Region: "us-east-1", MaxRetries: 1, Transport: new(http.Transport),
	}))
	// It takes one object early, and then none until it has made its volumes.
	for began, stored := time.Now(), 0; stored < 10; time.Sleep(200 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
		_ = client.MakeBucket(ctx, "west", minio.MakeBucketOptions{}) // which may be there
		_, err := client.PutObject(ctx, "west", "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{})
		cancel()
		stored++
		if err != nil {
			stored = 0
		}
		if time.Since(began) > patience {
			s.t.Fatal("the server takes no objects: ", err)
		}
	}
}

func (s *s3Server) signal(signal syscall.Signal) { must.Do(s.t, s.process.Process.Signal(signal)) }

func (s *s3Server) kill() {
	_ = s.process.Process.Kill() // it may have ended
	_ = s.process.Wait()
}
