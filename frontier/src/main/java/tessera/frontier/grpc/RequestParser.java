package tessera.frontier.grpc;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Parses crawlers' messages into objects of bounded size. Many short fields take tens of times more
 * memory as objects than as bytes. So unknown fields are dropped, and of an item that is too large
 * to store only its name is read. No other request has a repeated field.
 */
final class RequestParser {
  /** Above the limits on an item's URL, key and metadata together. */
  private static final int MAX_ITEM_BYTES = 512 << 10;

  /** Enough for as much of a name as an acknowledgement repeats. */
  private static final int MAX_NAME_BYTES = 3 * Items.MOST_ID_CHARACTERS;

  /** A name is sought no further, since a few compressed bytes could hold a processor for long. */
  private static final int MAX_INFLATED_BYTES = 128 << 20;

  private static final int PART_BYTES = 8 << 10;

  private RequestParser() {}

  /** The same service, with its requests parsed here. */
  static ServerServiceDefinition parsedFor(ServerServiceDefinition service) {
    var bounded = ServerServiceDefinition.builder(service.getServiceDescriptor().getName());
    service.getMethods().forEach(method -> bounded.addMethod(parsedFor(method)));
    return bounded.build();
  }

  private static <Q, A> ServerMethodDefinition<Q, A> parsedFor(
      ServerMethodDefinition<Q, A> method) {
    MethodDescriptor<Q, A> descriptor = method.getMethodDescriptor();
    var usual = (MethodDescriptor.PrototypeMarshaller<Q>) descriptor.getRequestMarshaller();
    Class<Q> type = usual.getMessageClass();
    Parser<? extends Message> parser =
        DiscardUnknownFieldsParser.wrap(((Message) usual.getMessagePrototype()).getParserForType());
    MethodDescriptor.Marshaller<Q> bounded =
        new MethodDescriptor.Marshaller<>() {
          @Override
          public InputStream stream(Q request) {
            return usual.stream(request);
          }

          @Override
          public Q parse(InputStream in) {
            try {
              return type.cast(
                  type == URLItem.class ? readItem(parser, in) : readOther(parser, in));
            } catch (IOException e) {
              throw Status.INTERNAL.withCause(e).asRuntimeException();
            }
          }
        };
    return ServerMethodDefinition.create(
        descriptor.toBuilder(bounded, OpenCall.resetting(descriptor.getResponseMarshaller()))
            .build(),
        method.getServerCallHandler());
  }

  /**
   * An item that is too large, or not UTF-8, comes back with an id and no URL, and so is skipped.
   */
  private static Message readItem(Parser<? extends Message> parser, InputStream in)
      throws IOException {
    int length = in instanceof KnownLength ? in.available() : Integer.MAX_VALUE;
    byte[] start = in.readNBytes(Math.min(length, MAX_ITEM_BYTES + 1));
    if (start.length <= MAX_ITEM_BYTES) {
      try {
        return parser.parseFrom(start);
      } catch (InvalidProtocolBufferException _) {
        // Text that is not UTF-8, most likely.
      }
    }
    ItemName name = new ItemName(MAX_NAME_BYTES);
    long left = MAX_INFLATED_BYTES;
    for (byte[] part = start; part.length > 0 && left > 0; part = in.readNBytes(PART_BYTES)) {
      left -= part.length;
      name.read(ByteBuffer.wrap(part));
    }
    return name.toItem();
  }

  private static Message readOther(Parser<? extends Message> parser, InputStream in)
      throws IOException {
    byte[] request = in.readNBytes(OversizedMessages.MAX_MESSAGE_BYTES + 1);
    if (request.length > OversizedMessages.MAX_MESSAGE_BYTES) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription("the request is too large")
          .asRuntimeException();
    }
    return parser.parseFrom(request);
  }
}
