# From the repository's root: docker build -f deploy/Dockerfile -t parcelwise .
# Checked with hadolint, and by running its command lines; never built into an
# image. "make release" makes the same image without a daemon. See README.md.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make build connect && mkdir /empty /root-folders && mkdir -m 1777 /root-folders/tmp

FROM scratch
# For the outside calls that actors make. The time zones are inside the programs.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/bin/parcelwise /src/bin/keelhaul /src/bin/keelhaul-connect /usr/local/bin/
COPY --from=build /root-folders /
COPY --from=build --chown=65532:65532 /empty /data
USER 65532:65532
ENV KEELHAUL_DATA=/data KEELHAUL_HTTP=0.0.0.0:7700 KEELHAUL_STOP_DELAY=5s
VOLUME /data
EXPOSE 7400/tcp 7400/udp 7401/tcp 7700/tcp
ENTRYPOINT ["/usr/local/bin/parcelwise"]
CMD ["serve"]
