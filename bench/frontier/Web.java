import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import tessera.api.Partitioner;

/**
 * Numbered URLs of about 75 characters. Their hosts follow Zipf's law: of a million, the largest
 * has 5% of the URLs and the largest thousand have half. The variable HOSTS sets another number,
 * and FIRST_HOST leaves out the largest, as a crawl with a limit for each host would.
 */
record Web(long seed) {
  private static final double FIRST_HOST = setting("FIRST_HOST", "1");
  private static final double LOG_HOSTS = Math.log(setting("HOSTS", "1000000") / FIRST_HOST);

  private static double setting(String name, String otherwise) {
    return Long.parseLong(System.getenv().getOrDefault(name, otherwise));
  }

  String url(long number) {
    long bits = Partitioner.mix(Partitioner.mix(seed) + number);
    long more = Partitioner.mix(bits);
    int host = (int) (FIRST_HOST * Math.exp((more >>> 11) * 0x1p-53 * LOG_HOSTS));
    String page = Long.toHexString(bits) + "/" + Long.toHexString(Partitioner.mix(more));
    return "https://www.site" + host + ".example/articles/" + page + ".html";
  }

  URLItem discovered(long number) {
    return URLItem.newBuilder()
        .setID(Long.toString(number))
        .setDiscovered(
            DiscoveredURLItem.newBuilder().setInfo(URLInfo.newBuilder().setUrl(url(number))))
        .build();
  }
}
