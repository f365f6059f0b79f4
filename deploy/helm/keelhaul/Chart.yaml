apiVersion: v2
name: keelhaul
description: The nodes of a program that is built on Keelhaul
type: application
version: 0.1.0
appVersion: "0.1.0"
kubeVersion: ">=1.30.0-0" # for a preStop sleep without a shell
