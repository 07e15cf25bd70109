package tessera.frontier.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import crawlercommons.urlfrontier.Urlfrontier.DiscoveredURLItem;
import crawlercommons.urlfrontier.Urlfrontier.KnownURLItem;
import crawlercommons.urlfrontier.Urlfrontier.URLInfo;
import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;

/**
 * Parses crawlers' messages into objects of bounded size. Many short fields take tens of times more
 * memory as objects than as bytes. So unknown fields are dropped, and of an item that is too large
 * to store only its name is read. No other request has a repeated field.
 */
final class RequestParser {
  /** Above the limits on an item's URL, key and metadata together. */
  private static final int MAX_ITEM_BYTES = 512 << 10;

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
              return type.cast(type == URLItem.class ? readItem(parser, in) : parser.parseFrom(in));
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
        // Text that is not UTF-8, most likely. Broken framing fails again below.
      }
    }
    CodedInputStream item =
        CodedInputStream.newInstance(new SequenceInputStream(new ByteArrayInputStream(start), in));
    String id = "";
    String url = "";
    for (int tag = item.readTag(); tag != 0; tag = item.readTag()) {
      if (isField(tag, URLItem.ID_FIELD_NUMBER)) {
        id = item.readString();
      } else if (isField(tag, URLItem.DISCOVERED_FIELD_NUMBER)) {
        url = readNested(item, DiscoveredURLItem.INFO_FIELD_NUMBER, RequestParser::readUrl);
      } else if (isField(tag, URLItem.KNOWN_FIELD_NUMBER)) {
        url = readNested(item, KnownURLItem.INFO_FIELD_NUMBER, RequestParser::readUrl);
      } else {
        item.skipField(tag);
      }
    }
    return URLItem.newBuilder().setID(id.isEmpty() ? url : id).build();
  }

  private static String readUrl(CodedInputStream info) throws IOException {
    return readNested(info, URLInfo.URL_FIELD_NUMBER, CodedInputStream::readString);
  }

  private interface FieldReader {
    String read(CodedInputStream in) throws IOException;
  }

  /** Reads one field of the message that comes next, and skips the others. */
  private static String readNested(CodedInputStream in, int field, FieldReader reader)
      throws IOException {
    int outerLimit = in.pushLimit(in.readRawVarint32());
    String value = "";
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (isField(tag, field)) {
        value = reader.read(in);
      } else {
        in.skipField(tag);
      }
    }
    in.popLimit(outerLimit);
    return value;
  }

  private static boolean isField(int tag, int number) {
    return WireFormat.getTagFieldNumber(tag) == number
        && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }
}
