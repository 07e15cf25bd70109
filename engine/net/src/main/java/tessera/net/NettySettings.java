package tessera.net;

/** What Netty reads only from system properties, as its classes load. The user's values win. */
final class NettySettings {
  private NettySettings() {}

  static void apply() {
    preset("io.netty.leakDetection.level", "disabled");
    preset("io.netty.jfr.enabled", "false");
    // These only make channel ids unique, and finding them walks every network interface.
    preset("io.netty.machineId", "02:00:00:00:00:01");
    preset("io.netty.processId", "1");
    preset("io.netty.allocator.type", "pooled");
    preset("io.netty.allocator.numDirectArenas", "4");
  }

  private static void preset(String property, String value) {
    System.getProperties().putIfAbsent(property, value);
  }
}
