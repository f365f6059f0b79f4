#!/usr/bin/env python3
"""The S3 store has a certificate from the company's own authority, which AWS_CA_BUNDLE names. The control names it by SSL_CERT_FILE."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "cloud_rig"))
from cloud import *


def case(w):
    pair = f"{w.dir}/store.crt", f"{w.dir}/store.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "2", "-subj", "/CN=store", "-out", pair[0], "-keyout", pair[1],
                    "-addext", "subjectAltName=IP:127.0.0.1"], check=True, capture_output=True)
    Cloud(w, certificate=pair)
    a = unstarted(w, "a")
    a.env.pop("SSL_CERT_FILE", None)
    a.env.update({"AWS_ENDPOINT_URL": "https://127.0.0.1:9000", "SSL_CERT_FILE" if CONTROL else "AWS_CA_BUNDLE": pair[0]})
    a.start_all(), a.init()
    done = [a.cli("backup", "s3://west/monday"), a.cli("archive", "start", PLACE)]
    return any(d.returncode for d in done), "; ".join(f"exit {d.returncode}: {d.said.splitlines()[-1]!r}" for d in done)


main(case)
