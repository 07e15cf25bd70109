package tessera.interop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kerby.kerberos.kerb.KrbException;
import org.apache.kerby.kerberos.kerb.client.KrbClient;
import org.apache.kerby.kerberos.kerb.server.SimpleKdcServer;

/**
 * Hadoop as a production site runs it: Kerberos, and an active and a standby NameNode. There is
 * also a DataNode, a ResourceManager and a NodeManager. Each is a process; the KDC is in this JVM.
 */
final class SecureHadoop implements AutoCloseable {
  static final String USER = "alice";

  private static final String REALM = "TESSERA.TEST";
  private static final String SERVICE = "hadoop/localhost@" + REALM;
  private static final Path SCRIPT = Machine.ROOT.resolve("bench/hdfs");
  private static final Path JARS = Machine.TARGET.resolve("hdfs");
  private static final List<String> SERVERS = List.of("nn0", "nn1", "dn", "rm", "nm");

  private final Path home = Machine.scratch("secure-hadoop");
  private final int firstPort = Machine.freePorts(5 * SERVERS.size() + 1);
  private final SimpleKdcServer kdc = new SimpleKdcServer();

  SecureHadoop() throws IOException, KrbException {}

  void start() throws Exception {
    startKdc();
    Files.writeString(home.resolve("excluded"), "");
    var resourceManager = background(() -> serve("resourcemanager", "rm"));
    var nodeManager = background(() -> serve("nodemanager", "nm", address("rm", 0)));
    var dataNode = background(() -> serve("datanode", "dn", "site"));
    serve("namenode", "nn0");
    Files.createDirectories(home.resolve("nn1"));
    Machine.run("cp", "-R", home.resolve("nn0/dfs"), home.resolve("nn1"));
    var standby = background(() -> serve("namenode", "nn1"));
    dataNode.join();
    activate("nn0");
    CompletableFuture.allOf(resourceManager, nodeManager, standby).join();
  }

  /** A command with the site's settings and no Kerberos credentials. */
  ProcessBuilder anonymous(Object... words) {
    ProcessBuilder command = Machine.command(words);
    String krb5 = "-Djava.security.krb5.conf=" + home.resolve("krb5.conf");
    boolean isTessera = words[0].toString().endsWith("tessera");
    command.environment().put(isTessera ? "TESSERA_JAVA_OPTS" : "HDFS_JAVA_OPTS", krb5);
    command.environment().put("HADOOP_CONF_DIR", home.resolve("nm/conf").toString());
    command.environment().put("KRB5CCNAME", home.resolve("no-ticket").toString());
    command.environment().remove("TESSERA_HADOOP_CLASSPATH");
    return command;
  }

  /** A command run after {@code kinit}. */
  ProcessBuilder withTicket(Object... words) {
    ProcessBuilder command = anonymous(words);
    command.environment().put("KRB5CCNAME", home.resolve("ticket").toString());
    return command;
  }

  Path keytab() {
    return home.resolve("user.keytab");
  }

  /** Runs Hadoop's own shell. */
  String shell(String... words) {
    return administer("fs.FsShell", words);
  }

  /** Begins to decommission a machine, with an hour's warning. */
  void decommission(String host) throws IOException {
    Files.writeString(home.resolve("excluded"), host);
    administer("yarn.client.cli.RMAdminCLI", "-refreshNodes", "-g", "3600", "-server");
  }

  /** As {@code yarn application -kill} does. */
  void kill(String application) {
    administer("yarn.client.cli.ApplicationCLI", "application", "-kill", application);
  }

  /** Kills the first NameNode, and has the second take over. */
  void failOver() throws IOException {
    long pid = Long.parseLong(Files.readString(home.resolve("nn0/pid")).strip());
    ProcessHandle.of(pid).orElseThrow().destroyForcibly();
    activate("nn1");
  }

  /** The processes in the NodeManager's containers. */
  Stream<ProcessHandle> containerProcesses() throws IOException {
    long pid = Long.parseLong(Files.readString(home.resolve("nm/pid")).strip());
    return ProcessHandle.of(pid).stream().flatMap(ProcessHandle::descendants);
  }

  @Override
  public void close() throws IOException, KrbException {
    List<ProcessHandle> containers =
        Files.exists(home.resolve("nm/pid")) ? containerProcesses().toList() : List.of();
    SERVERS.forEach(server -> Machine.run(SCRIPT, "stop", home.resolve(server)));
    containers.forEach(ProcessHandle::destroyForcibly);
    kdc.stop();
    // The logs stay, for whoever has to explain a failure.
    Machine.run("rm", "-rf", home.resolve("nm/nm-local-dir"), home.resolve("dn/dfs"));
  }

  private void startKdc() throws KrbException {
    kdc.setWorkDir(home.toFile());
    kdc.setKdcRealm(REALM);
    kdc.setKdcHost("localhost");
    kdc.setAllowUdp(false);
    kdc.setKdcTcpPort(firstPort + 5 * SERVERS.size());
    kdc.init();
    kdc.start();
    kdc.createAndExportPrincipals(home.resolve("service.keytab").toFile(), SERVICE);
    kdc.createPrincipal(USER, "password");
    kdc.exportPrincipal(USER, keytab().toFile());
    KrbClient client = kdc.getKrbClient();
    client.storeTicket(client.requestTgt(USER, "password"), home.resolve("ticket").toFile());
  }

  private static CompletableFuture<Void> background(Runnable task) {
    return CompletableFuture.runAsync(task, Thread::startVirtualThread);
  }

  private String address(String server, int offset) {
    return "localhost:" + (firstPort + 5 * SERVERS.indexOf(server) + offset);
  }

  private void serve(String kind, String server, String... more) {
    ProcessBuilder command =
        anonymous(SCRIPT, kind, JARS, home.resolve(server), address(server, 0));
    command.command().addAll(List.of(more));
    command.command().addAll(settings());
    command.command().add("dfs.ha.namenode.id=" + server);
    Machine.run(command);
  }

  private void activate(String nameNode) {
    administer("hdfs.tools.DFSHAAdmin", "-transitionToActive", "--forceactive", nameNode);
  }

  private String administer(String tool, String... words) {
    ProcessBuilder command =
        Machine.command(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-XX:TieredStopAtLevel=1",
            "--sun-misc-unsafe-memory-access=allow",
            "--enable-native-access=ALL-UNNAMED",
            "-Djava.security.krb5.conf=" + home.resolve("krb5.conf"),
            "-cp",
            home.resolve(tool.startsWith("yarn") ? "rm/conf" : "nn0/conf") + ":" + JARS + "/*",
            "org.apache.hadoop." + tool);
    command.command().addAll(List.of(words));
    command.environment().put("KRB5PRINCIPAL", SERVICE);
    command.environment().put("KRB5KEYTAB", home.resolve("service.keytab").toString());
    return Machine.run(command);
  }

  private List<String> settings() {
    List<String> settings = new ArrayList<>();
    settings.addAll(
        List.of(
            "fs.defaultFS=hdfs://site",
            "dfs.nameservices=site",
            "dfs.ha.namenodes.site=nn0,nn1",
            "dfs.namenode.shared.edits.dir=" + home.resolve("edits").toUri(),
            "dfs.client.failover.proxy.provider.site="
                + "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider",
            "dfs.client.failover.sleep.max.millis=1000",
            "dfs.client.failover.max.attempts=300",
            "dfs.replication=1",
            "dfs.heartbeat.interval=1",
            "hadoop.security.authentication=kerberos",
            "dfs.block.access.token.enable=true",
            "dfs.data.transfer.protection=authentication",
            // Otherwise the DataNode needs root's ports, or HTTPS.
            "ignore.secure.ports.for.testing=true",
            "yarn.resourcemanager.connect.retry-interval.ms=200",
            "yarn.resourcemanager.nodemanagers.heartbeat-interval-ms=100",
            "yarn.resourcemanager.nodes.exclude-path=" + home.resolve("excluded"),
            "yarn.nodemanager.resource.memory-mb=16384",
            // So that the NodeManager measures containers, and kills those that are too large.
            "yarn.nodemanager.resource.memory.enforced=false",
            "yarn.nodemanager.vmem-check-enabled=false"));
    for (String nameNode : List.of("nn0", "nn1")) {
      settings.add("dfs.namenode.rpc-address.site." + nameNode + "=" + address(nameNode, 0));
      settings.add("dfs.namenode.http-address.site." + nameNode + "=" + address(nameNode, 1));
    }
    Path keytab = home.resolve("service.keytab");
    for (String server : List.of("dfs.namenode", "dfs.datanode")) {
      settings.add(server + ".kerberos.principal=" + SERVICE);
      settings.add(server + ".keytab.file=" + keytab);
    }
    for (String server : List.of("yarn.resourcemanager", "yarn.nodemanager")) {
      settings.add(server + ".principal=" + SERVICE);
      settings.add(server + ".keytab=" + keytab);
    }
    settings.add("dfs.web.authentication.kerberos.principal=" + SERVICE);
    settings.add("dfs.web.authentication.kerberos.keytab=" + keytab);
    return settings;
  }
}
