# Never built or run by us. In an unpacked release:
#   docker build --file deploy/Dockerfile --tag tessera:0.5.0 .
FROM eclipse-temurin:25-jdk
COPY tessera LICENSE NOTICE THIRD-PARTY.md /opt/tessera/
COPY lib /opt/tessera/lib
ENV PATH=/opt/tessera:$PATH
RUN tessera train \
    && chmod -R a+rX /opt/tessera \
    && useradd --uid 7400 tessera \
    && install -d -o tessera /var/lib/tessera
USER 7400
WORKDIR /var/lib/tessera
ENTRYPOINT ["tessera"]
CMD ["--help"]
