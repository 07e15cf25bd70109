package tessera.net.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.net.cluster.ClusterDirectory.Held;
import tessera.protocol.Identity;
import tessera.protocol.Role;

class CredentialsTest {
  private static final Duration DAY = Duration.ofDays(1);

  @TempDir Path work;
  private ClusterDirectory cluster;

  @BeforeEach
  void create() throws IOException {
    cluster = ClusterDirectory.createLocal(work.resolve("cluster"), 1, "");
  }

  @Test
  void onlyTheirOwnerCanEnterClusterDirectories() throws IOException {
    Path open = Files.createDirectory(work.resolve("client"));
    Files.setPosixFilePermissions(open, PosixFilePermissions.fromString("rwxr-xr-x"));
    grant("client", Role.READ);
    for (Path directory : List.of(cluster.path(), open)) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
          .isEqualTo("rwx------");
    }
  }

  @Test
  void timeToLoadTheSignerIsNotTakenFromTheValidity() throws IOException {
    Instant loaded = Instant.now().plusSeconds(15);
    AtomicReference<Instant> now = new AtomicReference<>(loaded.minusSeconds(15));
    CertificateSigner slowAtFirst =
        (content, issuer, key) -> {
          now.set(loaded);
          return SignerLoader.signer().sign(content, issuer, key);
        };
    Path folder = work.resolve("issued");

    cluster.requireAuthority().issue("nodes", Role.NODE, DAY, folder, slowAtFirst, now::get);

    assertThat(KeyMaterial.read(folder).identity().expiryEpochSecond())
        .isEqualTo(loaded.plus(DAY).getEpochSecond());
  }

  @Test
  void renewalIsTakenUpAfterReloadsThatFoundNoChange() throws IOException {
    Credentials credentials = cluster.credentials();
    for (int renewals = 0; renewals < 2; renewals++) {
      credentials.reload();
      credentials.reload();
      Identity renewed = cluster.renew(DAY).identity();

      credentials.reload();

      assertThat(credentials.identity()).isEqualTo(renewed);
    }
  }

  @Test
  void aDirectoryOfAnEarlierReleaseMayHaveHeldEarlierCredentialsOfItsName() throws IOException {
    Path billing = work.resolve("billing");
    Identity first = cluster.grant("billing", Role.READ, DAY, work.resolve("moved")).identity();
    Identity second = cluster.grant("billing", Role.READ, DAY, billing).identity();
    assertThat(cluster.heldBy(ClusterDirectory.open(billing)))
        .containsExactly(new Held(second, true));

    Files.delete(billing.resolve("replaced").resolve(second.serialText()));
    Files.delete(billing.resolve("replaced/granted-at"));
    Files.delete(billing.resolve("replaced"));
    Identity third = cluster.grant("renamed", Role.READ, DAY, billing).identity();

    assertThat(cluster.heldBy(ClusterDirectory.open(billing)))
        .containsOnly(new Held(first, false), new Held(second, true), new Held(third, true));
  }

  @Test
  void credentialsThatWereReplacedByACopyAreStillHeld() throws IOException {
    Path billing = work.resolve("billing");
    Path fresh = work.resolve("fresh");
    Identity first = cluster.grant("billing", Role.READ, DAY, billing).identity();
    Identity second = cluster.grant("billing", Role.READ, DAY, fresh).identity();
    Identity third = cluster.grant("billing", Role.READ, DAY, fresh).identity();
    for (String file : List.of("credentials/certificate.pem", "credentials/key.pem")) {
      Files.write(billing.resolve(file), Files.readAllBytes(fresh.resolve(file)));
    }

    assertThat(cluster.heldBy(ClusterDirectory.open(billing)))
        .containsExactlyInAnyOrder(
            new Held(first, true), new Held(second, false), new Held(third, true));
  }

  @Test
  void credentialsOfAnotherNameThatWereCopiedInAndReplacedAreStillHeld() throws IOException {
    grant("billing", Role.READ);
    Identity spring = grant("spring", Role.READ).identity();
    grant("autumn", Role.READ);
    Path billing = work.resolve("billing");
    for (String source : List.of("spring", "autumn")) {
      for (String file : List.of("credentials/certificate.pem", "credentials/key.pem")) {
        Files.write(billing.resolve(file), Files.readAllBytes(work.resolve(source).resolve(file)));
      }
    }

    for (int grants = 0; grants < 2; grants++) {
      assertThat(cluster.heldBy(ClusterDirectory.open(billing)))
          .filteredOn(held -> !held.certain())
          .containsExactly(new Held(spring, false));
      grant("billing", Role.READ);
    }
  }

  @Test
  void renewingReplacesDamagedCredentials() throws IOException {
    byte[] secret = cluster.credentials().secret();
    for (String file : List.of("certificate.pem", "key.pem", "authority.pem")) {
      Files.writeString(cluster.path().resolve("credentials").resolve(file), "damaged!");

      Identity renewed = ClusterDirectory.open(cluster.path()).renew(DAY).identity();

      Credentials after = ClusterDirectory.open(cluster.path()).credentials();
      assertThat(after.identity()).isEqualTo(renewed);
      assertThat(after.secret()).isEqualTo(secret);
    }
  }

  @Test
  void copyOfAWholeGrantedDirectoryHidesNoEarlierCredentialsOfItsName() throws IOException {
    Identity first = cluster.grant("billing", Role.READ, DAY, work.resolve("billing")).identity();
    Identity next = cluster.grant("billing", Role.READ, DAY, work.resolve("next")).identity();
    assertThat(cluster.heldBy(ClusterDirectory.open(work.resolve("next"))))
        .containsExactly(new Held(next, true));

    Files.move(work.resolve("billing"), work.resolve("discarded"));
    Files.move(work.resolve("next"), work.resolve("billing"));

    assertThat(cluster.heldBy(ClusterDirectory.open(work.resolve("billing"))))
        .containsExactlyInAnyOrder(new Held(next, true), new Held(first, false));
  }

  @Test
  void clientGetsAStandardCertificateAndNothingOfTheNodes() throws Exception {
    Files.writeString(cluster.path().resolve("zookeeper.properties"), "password=secret");
    Credentials client = grant("client", Role.UPDATE);
    try (Stream<Path> files = Files.walk(work.resolve("client"))) {
      assertThat(files.filter(Files::isRegularFile).map(file -> file.getFileName().toString()))
          .containsExactlyInAnyOrder(
              "cluster.properties",
              "authority.pem",
              "certificate.pem",
              "key.pem",
              "granted-at",
              client.identity().serialText());
    }
    KeyMaterial own = client.current();
    assertThat(own.key()).isNotEqualTo(cluster.credentials().current().key());
    assertThat(cluster.credentials().verify(own.certificate()).role()).isEqualTo(Role.UPDATE);
    PKIXParameters trust =
        new PKIXParameters(Set.of(new TrustAnchor(own.authority().orElseThrow(), null)));
    trust.setRevocationEnabled(false);
    CertPathValidator.getInstance("PKIX")
        .validate(
            CertificateFactory.getInstance("X.509").generateCertPath(List.of(own.certificate())),
            trust);
    assertThatThrownBy(client::requireNode).hasMessageContaining("have the role update");
    assertThatThrownBy(client::secret).hasMessageContaining("have the role update");
    assertThatThrownBy(() -> ClusterDirectory.open(work.resolve("client")).renew(DAY))
        .hasMessageContaining("has no certificate authority");
  }

  @Test
  void onlyTheAuthoritysKeyMakesANode() throws Exception {
    KeyMaterial client = grant("client", Role.SUBMIT).current();
    KeyPair keys = KeyMaterial.newKeys();
    var content =
        new CertificateSigner.Content(
            Certificates.subject("nodes", "node", cluster.id()),
            keys.getPublic(),
            7,
            Instant.now().plus(DAY),
            CertificateSigner.Usage.CLIENT_AND_SERVER);
    Path file = work.resolve("forged.pem");
    var issuer = client.certificate().getIssuerX500Principal();
    Pem.write(file, Pem.CERTIFICATE, SignerLoader.signer().sign(content, issuer, client.key()));
    for (var certificate : List.of(Pem.readCertificate(file), client.authority().orElseThrow())) {
      assertThatThrownBy(() -> cluster.credentials().verify(certificate))
          .isInstanceOf(CertificateException.class);
    }
  }

  @Test
  void grantNeverOverwritesWhatIsNotAnEarlierGrant() throws IOException {
    Path other = ClusterDirectory.createLocal(work.resolve("other"), 1, "").path();
    assertThatThrownBy(() -> cluster.grant("x", Role.READ, DAY, other))
        .hasMessageContaining("another cluster");
    assertThatThrownBy(() -> cluster.grant("x", Role.READ, DAY, cluster.path()))
        .hasMessageContaining("only nodes may have");
    assertThatThrownBy(() -> cluster.grant("x", Role.READ, DAY, work))
        .hasMessageContaining("not empty");
    assertThatThrownBy(() -> cluster.grant("x,OU=node", Role.READ, DAY, work.resolve("x")))
        .hasMessageContaining("--name");
    assertThat(cluster.requireAuthority().issued()).hasSize(1);
  }

  @Test
  void halfCopiedOrUnsuitableFilesAreIgnoredUntilTheReplacementIsWhole() throws IOException {
    Credentials running = grant("machine", Role.NODE);
    Identity first = running.identity();
    Identity next = grant("next", Role.NODE).identity();
    grant("client", Role.SUBMIT);
    ClusterDirectory.createLocal(work.resolve("other"), 1, "");
    for (String source : List.of("client", "other", "next")) {
      for (String file : List.of("certificate.pem", "key.pem")) {
        assertThat(running.identity()).isEqualTo(first);
        Files.copy(
            work.resolve(source + "/credentials/" + file),
            work.resolve("machine/credentials/" + file),
            StandardCopyOption.REPLACE_EXISTING);
        running.reload();
      }
    }
    assertThat(running.identity()).isEqualTo(next);
    assertThat(running.secret()).isEqualTo(cluster.credentials().secret());
  }

  @Test
  void clusterWithOneSharedKeyGetsAnAuthorityAndKeepsItsSecret() throws Exception {
    ClusterDirectory old = ClusterDirectory.createThrowaway(work.resolve("old"));
    byte[] secret = old.credentials().secret();
    assertThatThrownBy(() -> old.grant("x", Role.READ, DAY, work.resolve("x")))
        .hasMessageContaining("tessera cluster renew");
    old.renew(DAY);
    Credentials restarted = ClusterDirectory.open(old.path()).credentials();
    assertThat(restarted.secret()).isEqualTo(secret);
    assertThatThrownBy(() -> restarted.verify(old.credentials().current().certificate()))
        .isInstanceOf(CertificateException.class);
  }

  @Test
  void damagedLaterSecretIsNotUsed() throws IOException {
    cluster.addSecret();
    List<byte[]> secrets = cluster.credentials().secrets();
    assertThat(grant("machine", Role.NODE).secrets()).hasSize(2).containsExactlyElementsOf(secrets);

    secrets.get(1)[0] ^= 1;
    new SecretFile(cluster.path().resolve("credentials")).write(secrets);

    assertThat(cluster.credentials().secrets()).containsExactly(secrets.get(0));
  }

  @Test
  void laterProcessesAndGrantsKnowWhatAClientHasHeardRevoked() throws IOException {
    cluster.credentials().noteRevocations();
    cluster.credentials().revoked().addAll(List.of(7L));

    assertThat(ClusterDirectory.open(cluster.path()).credentials().revoked().all())
        .containsExactly(7L);
    assertThat(grant("client", Role.READ).revoked().all()).containsExactly(7L);
  }

  @Test
  void nodeRemembersRevocationsThroughARestart() throws IOException {
    Path file = work.resolve("revoked");
    RevocationList before = new RevocationList();
    before.keepIn(file);
    before.addAll(List.of(7L, Long.MAX_VALUE));
    await().until(() -> Files.exists(file));
    RevocationList after = new RevocationList();
    after.keepIn(file);
    assertThat(after.all()).containsExactlyInAnyOrder(7L, Long.MAX_VALUE);
  }

  private Credentials grant(String name, Role role) throws IOException {
    cluster.grant(name, role, DAY, work.resolve(name));
    return ClusterDirectory.open(work.resolve(name)).credentials();
  }
}
