import tessera.net.cluster.ClusterDirectory;

/** Makes a local cluster directory: NewCluster DIRECTORY CONTROLLERS. */
void main(String[] arguments) throws IOException {
  ClusterDirectory.createLocal(Path.of(arguments[0]), Integer.parseInt(arguments[1]), "");
}
