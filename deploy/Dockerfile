# From the project's root: docker build --file deploy/Dockerfile --tag lockstep:0.5.0 .
FROM debian:12 AS build
RUN apt-get update && apt-get install --yes --no-install-recommends make
WORKDIR /source
COPY tools/install_packages.sh tools/
RUN tools/install_packages.sh build package
COPY . .
RUN make package CMAKE_OPTIONS=-DLOCKSTEP_BUILD_TESTS=OFF

FROM debian:12-slim
RUN --mount=from=build,source=/source/build,target=/build \
    apt-get update && apt-get install --yes --no-install-recommends /build/lockstep_*.deb && \
    rm -rf /var/lib/apt/lists/* && \
    useradd --uid 10001 --user-group --create-home --home-dir /var/lib/lockstep lockstep
USER 10001:10001
WORKDIR /var/lib/lockstep
# Between nodes, and the HTTP API.
EXPOSE 7470 7471
ENTRYPOINT ["lockstep"]
CMD ["--help"]
