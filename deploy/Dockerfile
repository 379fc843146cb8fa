# Build from the repository's root: docker build -f deploy/Dockerfile -t tidegate .
FROM docker.io/library/rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --release --locked --bin tidegate

FROM docker.io/library/debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/ca-certificates.crt
COPY --from=build /source/target/release/tidegate /usr/local/bin/tidegate
RUN install -d -m 0700 -o 65532 -g 65532 /var/lib/tidegate
USER 65532:65532
# A subdirectory, because the root of a volume can contain lost+found.
ENV TIDEGATE_DATA_DIR=/var/lib/tidegate/data
ENV TIDEGATE_LISTEN=0.0.0.0:7420
EXPOSE 7420
ENTRYPOINT ["tidegate"]
CMD ["serve"]
