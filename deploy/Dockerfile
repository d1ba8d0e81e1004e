# Build from the repository's root:
#   docker build -f deploy/Dockerfile --build-arg VERSION=1.0.0 -t velocity:1.0.0 .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=dev
RUN deploy/build.sh "$VERSION" /out/velocity && mkdir /out/data

FROM scratch
COPY --from=build /out/velocity /velocity
# The public certificate authorities, for S3 and Kafka.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/ca-certificates.crt
COPY --from=build --chown=65532:65532 /out/data /var/lib/velocity
USER 65532:65532
ENV VELOCITY_DEFAULT_DATA_DIR=/var/lib/velocity VELOCITY_DEFAULT_LISTEN=:7400 TMPDIR=/var/lib/velocity
VOLUME /var/lib/velocity
EXPOSE 7400
ENTRYPOINT ["/velocity"]
CMD ["serve"]
