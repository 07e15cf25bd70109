package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.frontier.grpc.Stubs.discovered;

import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufUtil;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameAdapter;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class OversizedMessagesTest {
  private final ByteBuf passed = Unpooled.buffer();

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 16_384, 40 << 20})
  void itemsAreReplacedAndTheWindowBalancesWhereverFramesEnd(int largestFrame) throws Exception {
    URLItem small = discovered("http://a/");
    URLItem empty = URLItem.getDefaultInstance();
    URLItem name = URLItem.newBuilder().setID("name").build();
    URLItem huge = Stubs.known("x".repeat(16 << 20), 7).toBuilder().setID("name").build();
    ByteBuf sent = messages(small, empty, huge, huge, small, empty);
    var http2 =
        new Http2ConnectionHandlerBuilder()
            .frameListener(
                new Http2FrameAdapter() {
                  @Override
                  public int onDataRead(
                      ChannelHandlerContext context,
                      int id,
                      ByteBuf data,
                      int padding,
                      boolean last) {
                    passed.writeBytes(data);
                    return padding;
                  }
                })
            .build();
    http2.connection().remote().createStream(3, false);
    ChannelHandlerContext context =
        new EmbeddedChannel(new ChannelInboundHandlerAdapter()).pipeline().firstContext();
    AtomicLong held = new AtomicLong();
    OversizedMessages filter = new OversizedMessages(http2, held::addAndGet);
    var headers = new DefaultHttp2Headers().path("/urlfrontier.URLFrontier/PutURLs");
    filter.onHeadersRead(context, 3, headers, 0, (short) 1, false, 0, false);

    Random random = new Random(largestFrame);
    int givenBack = 0;
    int leastKept = 0;
    int mostKept = 0;
    while (sent.isReadable()) {
      ByteBuf frame =
          sent.readSlice(Math.min(1 + random.nextInt(largestFrame), sent.readableBytes()));
      givenBack += filter.onDataRead(context, 3, frame, 0, !sent.isReadable());
      int kept = sent.readerIndex() - givenBack - passed.readableBytes();
      leastKept = Math.min(leastKept, kept);
      mostKept = Math.max(mostKept, kept);
    }

    assertThat(ByteBufUtil.getBytes(passed))
        .isEqualTo(ByteBufUtil.getBytes(messages(small, empty, name, name, small, empty)));
    assertThat(givenBack + passed.readableBytes()).isEqualTo(sent.readerIndex());
    assertThat(leastKept).isZero();
    assertThat(mostKept).isLessThan(256 << 10);
    assertThat(held).hasValue(0);
  }

  private static ByteBuf messages(URLItem... items) {
    ByteBuf all = Unpooled.buffer();
    for (URLItem item : items) {
      all.writeByte(0).writeInt(item.getSerializedSize()).writeBytes(item.toByteArray());
    }
    return all;
  }
}
