import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import tessera.api.Partitioner;

/**
 * Numbered URLs of about 55 characters. Their hosts follow Zipf's law: of a million, the largest
 * has 5% of the URLs and the largest thousand have half.
 */
record Web(long seed) {
  private static final double LOG_HOSTS = Math.log(1e6);

  URLItem discovered(long number) {
    long bits = Partitioner.mix(Partitioner.mix(seed) + number);
    int host = (int) Math.exp((Partitioner.mix(bits) >>> 11) * 0x1p-53 * LOG_HOSTS);
    String url = "https://www.site" + host + ".example/articles/" + Long.toHexString(bits);
    return URLItem.newBuilder()
        .setID(Long.toString(number))
        .setDiscovered(DiscoveredURLItem.newBuilder().setInfo(URLInfo.newBuilder().setUrl(url)))
        .build();
  }
}
