package tessera.net.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.protocol.Identity;
import tessera.protocol.Locations;
import tessera.protocol.Role;
import tessera.protocol.encoding.Bytes;

/**
 * All that a process needs to find and join a cluster. Every machine and client has one.
 *
 * <pre>
 * cluster.properties   the cluster's id and its controllers' addresses
 * credentials/         the holder's {@link Credentials}
 * authority/           the {@link Authority}, only where credentials are issued
 * replaced/            in a granted directory, a note of the present and each earlier credentials
 * </pre>
 */
public final class ClusterDirectory {
  private static final String SETTINGS = "cluster.properties";
  private static final String ZOOKEEPER_SETTINGS = "zookeeper.properties";
  private static final String ZOOKEEPER_SECURE = "zookeeper.client.secure";
  private static final String CREDENTIALS = "credentials";
  private static final String AUTHORITY = "authority";
  private static final String REPLACED = "replaced";

  /** Among the notes of a granted directory. */
  private static final String GRANTED_AT = "granted-at";

  private static final String FORMAT = "1";
  private static final String NODES = "nodes";

  /** The files and directories that {@link #create} makes. */
  public static final List<String> ENTRIES = List.of(SETTINGS, CREDENTIALS, AUTHORITY);

  private final Path path;
  private final String id;
  private final List<ControllerPorts> ports;
  private final String zooKeeper;
  private final String store;
  private final String markedStore;
  private final String records;
  private @Nullable Credentials credentials;

  private ClusterDirectory(
      Path path,
      String id,
      List<ControllerPorts> ports,
      String zooKeeper,
      String store,
      String markedStore,
      String records) {
    this.markedStore = markedStore;
    this.store = store;
    this.records = records;
    this.path = path;
    this.id = id;
    this.ports = ports;
    this.zooKeeper = zooKeeper;
  }

  /**
   * Makes a cluster with controllers at these {@code HOST:PORT}s, and credentials valid for so
   * long.
   */
  public static ClusterDirectory create(
      Path directory, List<String> controllers, String zooKeeper, Duration validity)
      throws IOException {
    List<Address> addresses = controllers.stream().map(String::strip).map(Address::parse).toList();
    return prepare(directory, ControllerPorts.derive(addresses), zooKeeper).withAuthority(validity);
  }

  /** Makes a cluster on this machine's loopback interface, on ports that are free now. */
  public static ClusterDirectory createLocal(Path directory, int controllers, String zooKeeper)
      throws IOException {
    checkCount(controllers, zooKeeper);
    return prepare(directory, freePorts(controllers), zooKeeper)
        .withAuthority(Authority.DEFAULT_VALIDITY);
  }

  /** Makes a local cluster for one job. It has no authority, and so is quicker to make. */
  public static ClusterDirectory createThrowaway(Path directory) throws IOException {
    ClusterDirectory cluster = prepare(directory, freePorts(1), "");
    SelfSignedCertificate.write(directory.resolve(CREDENTIALS), "tessera-" + cluster.id);
    cluster.writeSettings(directory);
    return cluster;
  }

  private static List<ControllerPorts> freePorts(int controllers) throws IOException {
    List<Address> free =
        FreePorts.take(4 * controllers).stream()
            .map(port -> new Address(Address.LOOPBACK, port))
            .toList();
    return IntStream.range(0, controllers)
        .mapToObj(i -> ControllerPorts.of(free.subList(4 * i, 4 * i + 4)))
        .toList();
  }

  /**
   * Refuses a directory that holds anything but what a user may prepare for a new cluster: the
   * settings for ZooKeeper, with their key stores, and disks mounted for the state of local nodes.
   * Hidden files do not count.
   */
  public static void requireNew(Path directory) throws IOException {
    if (!Files.isDirectory(directory)
        || exists(directory)
        || Files.exists(directory.resolve(ZOOKEEPER_SETTINGS))) {
      return;
    }
    try (Stream<Path> entries = Files.list(directory)) {
      Optional<String> found =
          entries
              .filter(
                  entry ->
                      !(Files.isDirectory(entry)
                          && String.valueOf(entry.getFileName())
                              .matches("(worker|controller)-[0-9]+")))
              .map(entry -> String.valueOf(entry.getFileName()))
              .filter(name -> !name.startsWith(".") && !name.equals("lost+found"))
              .sorted()
              .findFirst();
      if (found.isPresent()) {
        throw new BadInputException(
            "%s has no %s, but holds %s; choose a new or empty directory"
                .formatted(directory, SETTINGS, found.get()));
      }
    }
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(SETTINGS));
  }

  public static ClusterDirectory open(Path directory) throws IOException {
    Path file = directory.resolve(SETTINGS);
    if (!exists(directory)) {
      throw new BadInputException(
          directory + " is not a cluster directory; make one with cluster up or cluster init");
    }
    if (!Files.isReadable(file)) {
      throw new BadInputException(file + " is not readable; run as the cluster's owner");
    }
    Properties settings = DurableFiles.readProperties(file);
    try {
      return parse(directory.toAbsolutePath(), settings);
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage());
    }
  }

  /**
   * Names five controllers in place of three. The addresses are the two new ones, with or without
   * the first three. On loopback, none means free ports. Doing the same again changes nothing.
   */
  public ClusterDirectory grow(List<String> controllers) throws IOException {
    if (!zooKeeper.isEmpty()) {
      throw new BadInputException(
          "this cluster's records are in %s, so more controllers would not make them safer"
              .formatted(zooKeeper));
    }
    if (ports.size() < 3) {
      throw new BadInputException(
          "only a cluster of three controllers can grow; make a new one with five, and move tables and serving jobs there with backup and restore");
    }
    List<ControllerPorts> grown = new ArrayList<>(ports.subList(0, 3));
    List<Address> added =
        new ArrayList<>(controllers.stream().map(String::strip).map(Address::parse).toList());
    grown.forEach(present -> added.remove(present.rpc()));
    if (ports.size() == 5) {
      if (!controllers.isEmpty()
          && !added.equals(List.of(ports.get(3).rpc(), ports.get(4).rpc()))) {
        throw new BadInputException("this cluster has five controllers already: " + controllers());
      }
      return this;
    }
    if (controllers.isEmpty() && onLoopback()) {
      grown.addAll(freePorts(2));
    } else if (added.size() != 2) {
      throw new BadInputException(
          "--controllers must name two controllers besides %s, not %d"
              .formatted(controllers(), added.size()));
    } else if (added.stream().anyMatch(address -> address.loopback() != onLoopback())) {
      throw new BadInputException(
          "all controllers or none must be on loopback, or some could not reach the others");
    } else {
      grown.addAll(ControllerPorts.derive(added, ports));
    }
    ClusterDirectory cluster =
        new ClusterDirectory(path, id, List.copyOf(grown), zooKeeper, store, markedStore, records);
    cluster.writeSettings(path);
    return cluster;
  }

  public Path path() {
    return path;
  }

  /** Tells this cluster from any other, at the same addresses or not. */
  public String id() {
    return id;
  }

  public List<ControllerPorts> ports() {
    return ports;
  }

  /** The connect string of an existing ensemble, or empty if it is embedded. */
  public String zooKeeper() {
    return zooKeeper;
  }

  /** The {@code --store} of jobs that name none, or empty. */
  public String store() {
    return store;
  }

  /** The name in that store of the records that this cluster was started from, or empty. */
  public String inheritedRecords() {
    return records;
  }

  /** The store as the file has it now. Empty if the file cannot be read. */
  public Optional<String> rereadStore() {
    try {
      return Optional.of(open(path).store);
    } catch (IOException | BadInputException e) {
      return Optional.empty();
    }
  }

  /** Writes that setting. Jobs that were submitted before keep theirs. */
  public ClusterDirectory withStore(String location) throws IOException {
    return withStore(location, records);
  }

  /** The same, for a new cluster that is to start from the records that have this name there. */
  public ClusterDirectory withStore(String location, String inherited) throws IOException {
    ClusterDirectory cluster =
        new ClusterDirectory(path, id, ports, zooKeeper, location, markedStore, inherited);
    cluster.writeSettings(path);
    return cluster;
  }

  /** A store that is known to have a directory for records, or empty. */
  public String markedStore() {
    return markedStore;
  }

  /** Writes that the present store is such a one. */
  public ClusterDirectory withMarkedStore() throws IOException {
    var cluster = new ClusterDirectory(path, id, ports, zooKeeper, store, store, records);
    cluster.writeSettings(path);
    return cluster;
  }

  /** Each controller's {@code host:port}, in the order of their ids. */
  public List<String> controllers() {
    return ports.stream().map(controller -> controller.rpc().toString()).toList();
  }

  /** Where the controller with this id listens. An id that the cluster lacks is bad input. */
  public ControllerPorts portsOf(int controller) {
    if (controller < 0 || controller >= ports.size()) {
      throw new BadInputException(
          "this cluster's controllers have ids 0 to " + (ports.size() - 1) + ", not " + controller);
    }
    return ports.get(controller);
  }

  /** Whether every controller is reached on loopback, so that all processes share one machine. */
  public boolean onLoopback() {
    return ports.stream().allMatch(controller -> controller.rpc().loopback());
  }

  /** Always the same object, so that all connections of a process learn of a revocation. */
  public synchronized Credentials credentials() throws IOException {
    if (credentials == null) {
      credentials = new Credentials(path.resolve(CREDENTIALS));
    }
    return credentials;
  }

  /** Empty if this copy of the directory does not have it. */
  public Optional<Authority> authority() {
    return Optional.of(new Authority(path.resolve(AUTHORITY), id)).filter(Authority::exists);
  }

  /** Refuses a copy of the directory that does not have the authority. */
  public Authority requireAuthority() throws IOException {
    Optional<Authority> authority = authority();
    if (authority.isPresent()) {
      return authority.get();
    }
    String advice =
        credentials().current().authority().isPresent()
            ? "use the directory that \"cluster init\" or \"cluster up\" made"
            : "stop the cluster, and give it one with \"tessera cluster renew\"";
    throw new BadInputException(path + " has no certificate authority; " + advice);
  }

  /**
   * Writes a directory for this cluster with new credentials, and without the authority. If it was
   * written before, its credentials are replaced, and processes that use it take up the new ones.
   */
  public Authority.Grant grant(String name, Role role, Duration validity, Path output)
      throws IOException {
    Authority authority = requireAuthority();
    checkGrantable(output, role);
    // First, so that there are no credentials that revoking the directory would miss.
    List<Held> replaced = exists(output) ? heldBy(open(output)) : List.of();
    DurableFiles.createDirectoryForOwner(output);
    if (exists(output)) {
      noteReplaced(output, replaced);
    }
    Authority.Grant grant = authority.issue(name, role, validity, output.resolve(CREDENTIALS));
    Path revoked = output.resolve(CREDENTIALS).resolve(Credentials.REVOKED_FILE);
    RevocationList known = new RevocationList();
    known.readNotes(revoked);
    known.noteIn(revoked);
    known.readNotes(path.resolve(CREDENTIALS).resolve(Credentials.REVOKED_FILE));
    if (role == Role.NODE) {
      secretsIn(output).write(credentials().secrets());
      Path zooKeeperSettings = path.resolve(ZOOKEEPER_SETTINGS);
      if (Files.exists(zooKeeperSettings)) {
        DurableFiles.write(output.resolve(ZOOKEEPER_SETTINGS), Files.readString(zooKeeperSettings));
      }
    }
    // Noted now, since a copy of other credentials over these leaves no note.
    noteReplaced(output, List.of(new Held(grant.identity(), true)));
    DurableFiles.write(output.resolve(REPLACED).resolve(GRANTED_AT), placeOf(output));
    writeSettings(output);
    for (Held each : replaced) {
      if (each.certain()) {
        authority.noteReplaced(each.identity());
      }
    }
    return grant;
  }

  /** Tells a directory from its copies, and does not tell its holder where it was made. */
  private static String placeOf(Path granted) throws IOException {
    return Bytes.sha256(granted.toRealPath().toUri().toString().getBytes(StandardCharsets.UTF_8));
  }

  private static void noteReplaced(Path granted, List<Held> replaced) throws IOException {
    Path folder = Files.createDirectories(granted.resolve(REPLACED));
    for (Held each : replaced) {
      Identity identity = each.identity();
      DurableFiles.write(
          folder.resolve(identity.serialText()),
          identity.role() + " " + identity.expiryEpochSecond() + " " + each.certain() + "\n");
    }
  }

  /**
   * Credentials that a granted directory has held.
   *
   * @param certain false if it only may have held them, and they may be another holder's
   */
  public record Held(Identity identity, boolean certain) {}

  /**
   * The credentials in a granted directory, and those that they replaced and that have not expired.
   * Unless {@code grant} wrote the present ones there, the notes may be incomplete.
   */
  public List<Held> heldBy(ClusterDirectory granted) throws IOException {
    List<Held> held = new ArrayList<>();
    Path file = granted.path.resolve(CREDENTIALS).resolve(KeyMaterial.CERTIFICATE_FILE);
    Optional<X509Certificate> current = readIfSound(file);
    Path folder = granted.path.resolve(REPLACED);
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> notes = Files.newDirectoryStream(folder, "?".repeat(16))) {
        for (Path note : notes) {
          held.add(parseNote(note));
        }
      }
    }
    List<Long> noted = held.stream().map(each -> each.identity().serial()).toList();
    if (current.isPresent() && !granted.wasGrantedInPlace() && authority().isPresent()) {
      boolean copiedIn =
          Files.exists(folder.resolve(GRANTED_AT))
              && !noted.contains(current.get().getSerialNumber().longValue());
      for (Identity other :
          copiedIn ? copyableInto(granted) : requireAuthority().earlierNamesakes(current.get())) {
        if (!noted.contains(other.serial())
            && other.serial() != current.get().getSerialNumber().longValue()) {
          held.add(new Held(other, false));
        }
      }
    }
    held.removeIf(each -> each.identity().hasExpired(Instant.now()));
    current.flatMap(Certificates::identity).ifPresent(own -> held.add(new Held(own, true)));
    return held.stream().distinct().toList();
  }

  /** A copy that another has replaced leaves no trace, except that a node's leaves the secret. */
  private List<Identity> copyableInto(ClusterDirectory granted) throws IOException {
    boolean forNodes = secretsIn(granted.path).exists();
    return requireAuthority().issued().stream()
        .map(Authority.Grant::identity)
        .filter(identity -> forNodes || !identity.isNode())
        .toList();
  }

  /** Whether {@code grant} wrote the present credentials here, and so noted all before them. */
  public boolean wasGrantedInPlace() throws IOException {
    Path place = path.resolve(REPLACED).resolve(GRANTED_AT);
    return Files.exists(place)
        && Files.readString(place).equals(placeOf(path))
        && readIfSound(path.resolve(CREDENTIALS).resolve(KeyMaterial.CERTIFICATE_FILE))
            .flatMap(Certificates::identity)
            .filter(own -> Files.exists(path.resolve(REPLACED).resolve(own.serialText())))
            .isPresent();
  }

  /** Granting again is how damaged credentials are repaired. */
  private static Optional<X509Certificate> readIfSound(Path certificate) {
    try {
      return Optional.of(Pem.readCertificate(certificate));
    } catch (IOException | BadInputException e) {
      return Optional.empty();
    }
  }

  private static Held parseNote(Path note) throws IOException {
    String[] words = Files.readString(note).strip().split(" ", -1);
    if (words.length != 3) {
      throw Pem.damaged(note);
    }
    try {
      long serial = HexFormat.fromHexDigitsToLong(String.valueOf(note.getFileName()));
      Identity identity = new Identity(Role.valueOf(words[0]), serial, Long.parseLong(words[1]));
      return new Held(identity, Boolean.parseBoolean(words[2]));
    } catch (IllegalArgumentException e) {
      throw Pem.damaged(note);
    }
  }

  /** Replaces this directory's own credentials. A cluster that has no authority gets one. */
  public Authority.Grant renew(Duration validity) throws IOException {
    if (authority().isEmpty() && credentials().current().authority().isEmpty()) {
      // What was derived from the shared key stays as it is, so the metadata can still be read.
      secretsIn(path).write(credentials().secrets());
      new Authority(path.resolve(AUTHORITY), id).create();
    }
    return requireAuthority().issue(NODES, Role.NODE, validity, path.resolve(CREDENTIALS));
  }

  /**
   * Adds a secret, which controllers make the password for an outside ZooKeeper once they have it.
   * Only the authority's directory may, so that no two copies of the file go separate ways.
   */
  public void addSecret() throws IOException {
    var unused = requireAuthority();
    secretsIn(path).writeWithNew(credentials().secrets());
  }

  private void checkGrantable(Path output, Role role) throws IOException {
    if (!exists(output)) {
      if (!DurableFiles.isMissingOrEmpty(output)) {
        throw new BadInputException(output + " is not empty; choose another --output");
      }
      return;
    }
    if (!open(output).id.equals(id)) {
      throw new BadInputException(output + " is for another cluster; choose another --output");
    }
    boolean forNodes = secretsIn(output).exists();
    if (forNodes && role != Role.NODE) {
      throw new BadInputException(
          output + " holds what only nodes may have; choose another --output for a client");
    }
  }

  /**
   * ZooKeeper's own client properties for an existing ensemble. The metadata store holds jars that
   * nodes will run, so it leaves the machine without TLS only if these say so outright.
   */
  public Properties zooKeeperSettings() throws IOException {
    Path file = path.resolve(ZOOKEEPER_SETTINGS);
    Properties settings = Files.exists(file) ? DurableFiles.readProperties(file) : new Properties();
    String secure = settings.getProperty(ZOOKEEPER_SECURE, "").strip();
    boolean nearby = servers(zooKeeper).stream().allMatch(Address::loopback);
    if (!secure.matches(nearby ? "true|false|" : "true|false")) {
      throw new BadInputException(
          "%s would be reached without TLS; in %s, set %s=true and its key stores, or =false to allow plain text"
              .formatted(zooKeeper, file, ZOOKEEPER_SECURE));
    }
    settings.setProperty(ZOOKEEPER_SECURE, String.valueOf(secure.equals("true")));
    return settings;
  }

  private static ClusterDirectory parse(Path directory, Properties settings) {
    String format = take(settings, "format");
    if (!format.equals(FORMAT)) {
      throw new BadInputException(
          "format " + format + " is not " + FORMAT + "; use the version of Tessera that made it");
    }
    String id = take(settings, "id");
    // The addresses make this setting needless.
    settings.remove("local");
    String zooKeeper = take(settings, "zookeeper");
    String store = settings.containsKey("store") ? Locations.plain(take(settings, "store")) : "";
    if (!store.isEmpty() && !store.startsWith("/") && !store.contains("://")) {
      throw new BadInputException("store must be an absolute path or a URI, not " + store);
    }
    String marked = settings.containsKey("marked-store") ? take(settings, "marked-store") : "";
    String records = settings.containsKey("records") ? take(settings, "records") : "";
    List<ControllerPorts> ports = new ArrayList<>();
    while (settings.containsKey("controller." + ports.size())) {
      ports.add(ControllerPorts.parse(take(settings, "controller." + ports.size())));
    }
    if (!settings.isEmpty()) {
      throw new BadInputException(
          "unknown settings " + new TreeSet<>(settings.stringPropertyNames()));
    }
    checkCount(ports.size(), zooKeeper);
    return new ClusterDirectory(
        directory, id, List.copyOf(ports), zooKeeper, store, marked, records);
  }

  private static String take(Properties settings, String name) {
    if (settings.remove(name) instanceof String value) {
      return value.strip();
    }
    throw new BadInputException("the setting " + name + " is missing");
  }

  private static void checkCount(int controllers, String zooKeeper) {
    if (zooKeeper.isEmpty() && controllers != 1 && controllers != 3 && controllers != 5) {
      throw new BadInputException(
          "controllers decide by majority, so give 1, 3 or 5 of them, not " + controllers);
    }
    if (controllers < 1) {
      throw new BadInputException("a cluster needs at least one controller");
    }
  }

  /** The servers of a connect string, which may end in a path that is their root. */
  private static List<Address> servers(String zooKeeper) {
    int root = zooKeeper.indexOf('/');
    if (root >= 0 && !zooKeeper.substring(root).matches("/|(/[^/\\\\]+)+")) {
      throw new BadInputException("expected HOST:PORT,...[/PATH], found \"" + zooKeeper + "\"");
    }
    String list = root < 0 ? zooKeeper : zooKeeper.substring(0, root);
    return Stream.of(list.split(",", -1)).map(Address::parse).toList();
  }

  /** Checks the arguments, and makes the empty directory. */
  private static ClusterDirectory prepare(
      Path directory, List<ControllerPorts> ports, String zooKeeper) throws IOException {
    checkCount(ports.size(), zooKeeper);
    if (!zooKeeper.isEmpty()) {
      var unused = servers(zooKeeper);
    }
    if (exists(directory)) {
      throw new BadInputException(directory + " already holds a cluster; choose another directory");
    }
    for (String name : ENTRIES) {
      if (Files.exists(directory.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
        throw new BadInputException(
            "%s already holds %s, which would be replaced; choose another directory"
                .formatted(directory, name));
      }
    }
    String id = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    DurableFiles.createDirectoryForOwner(directory);
    return new ClusterDirectory(
        directory.toAbsolutePath(), id, List.copyOf(ports), zooKeeper, "", "", "");
  }

  private ClusterDirectory withAuthority(Duration validity) throws IOException {
    Authority authority = new Authority(path.resolve(AUTHORITY), id);
    authority.create();
    authority.issue(NODES, Role.NODE, validity, path.resolve(CREDENTIALS));
    secretsIn(path).writeWithNew(List.of());
    writeSettings(path);
    return this;
  }

  private static SecretFile secretsIn(Path directory) {
    return new SecretFile(directory.resolve(CREDENTIALS));
  }

  /** Called last, so that a directory with settings always has its credentials. */
  private void writeSettings(Path directory) throws IOException {
    StringBuilder text = new StringBuilder("# Keep this file the same on every machine.\n");
    text.append("format=").append(FORMAT).append("\nid=").append(id);
    text.append("\nzookeeper=").append(zooKeeper);
    if (!store.isEmpty()) {
      text.append("\nstore=").append(store.replace("\\", "\\\\"));
    }
    if (!markedStore.isEmpty()) {
      text.append("\nmarked-store=").append(markedStore.replace("\\", "\\\\"));
    }
    if (!records.isEmpty()) {
      text.append("\nrecords=").append(records);
    }
    text.append("\n# For workers and clients; then replication, election and recovery.\n");
    for (int i = 0; i < ports.size(); i++) {
      text.append("controller.").append(i).append('=').append(ports.get(i)).append('\n');
    }
    DurableFiles.write(directory.resolve(SETTINGS), text.toString());
  }
}
