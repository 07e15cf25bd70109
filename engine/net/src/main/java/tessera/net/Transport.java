package tessera.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.ServerSocketChannel;
import java.util.function.Consumer;

/** Netty's threads, sockets and buffers as Tessera sets them up: epoll on Linux, NIO elsewhere. */
public final class Transport {
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** A path that acknowledges nothing for this long is closed, so that the core dials again. */
  private static final int SILENCE_MILLIS = 5_000;

  private static final int IDLE_SECONDS_BEFORE_PROBE = 10;
  private static final int BACKLOG = 4_096;

  static {
    NettySettings.apply();
  }

  static final ByteBufAllocator BUFFERS = PooledByteBufAllocator.DEFAULT;
  private static final boolean EPOLL = Epoll.isAvailable();
  private static final RecvByteBufAllocator READS =
      new AdaptiveRecvByteBufAllocator(512, 2_048, 256 << 10).maxMessagesPerRead(4);

  private Transport() {}

  /** Does nothing but have this class, and so the native transport, loaded. */
  public static void load() {}

  /** Daemon threads, each of which starts when it is first given work. */
  public static EventLoopGroup threads(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count,
        new DefaultThreadFactory(name, true),
        EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  static Bootstrap dialler(EventLoop loop) {
    ChannelFactory<SocketChannel> channels =
        EPOLL ? EpollSocketChannel::new : NioSocketChannel::new;
    return new Bootstrap()
        .group(loop)
        .channelFactory(channels)
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
  }

  /** Connections wait in the backlog until the listener is told to read. */
  static ServerBootstrap listener(EventLoopGroup loops) {
    ChannelFactory<ServerChannel> channels =
        EPOLL ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
    return new ServerBootstrap()
        .group(loops)
        .channelFactory(channels)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, BACKLOG)
        .option(ChannelOption.AUTO_READ, false);
  }

  /** Accepts connections at a port that is bound already, on a daemon thread of its own. */
  public static EventLoopGroup serve(
      String name, ServerSocketChannel port, Consumer<SocketChannel> acceptor) {
    DefaultThreadFactory threads = new DefaultThreadFactory(name, true);
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, threads, NioIoHandler.newFactory());
    ChannelFactory<ServerChannel> channel = () -> new NioServerSocketChannel(port);
    var unused =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(channel)
            .childHandler(initializer(acceptor))
            .register();
    return loop;
  }

  static ChannelInitializer<SocketChannel> initializer(Consumer<SocketChannel> action) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        action.accept(channel);
      }
    };
  }

  static void configure(SocketChannel channel) {
    ChannelConfig config = channel.config();
    config.setAllocator(BUFFERS);
    config.setRecvByteBufAllocator(READS);
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    if (EPOLL) {
      config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, SILENCE_MILLIS);
      config.setOption(EpollChannelOption.TCP_KEEPIDLE, IDLE_SECONDS_BEFORE_PROBE);
      config.setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
    }
  }
}
