package tessera.cli.http;

import tessera.cli.command.Json;
import tessera.client.RequestException;

/** A request that failed, with the status and the code that its client gets. */
final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Only {@link #OUTCOME_UNKNOWN} and {@link #INTERNAL} may have changed anything. */
  enum Code {
    BAD_REQUEST(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    REFUSED(409),
    VERSION_GONE(410),
    TOO_LARGE(413),
    BUSY(429),
    INTERNAL(500),
    UNAVAILABLE(503),
    OUTCOME_UNKNOWN(504);

    final int status;

    Code(int status) {
      this.status = status;
    }
  }

  final Code code;

  ApiException(Code code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  static ApiException badRequest(String message) {
    return new ApiException(Code.BAD_REQUEST, message);
  }

  static ApiException of(RequestException failure) {
    String message = String.valueOf(failure.getMessage());
    // The leader's refusals have no code for a name that it does not know.
    boolean unknownName =
        message.matches("(?s)there is no (job|published table|kept graph) named .*");
    Code code =
        switch (failure.reason()) {
          case BAD_REQUEST -> unknownName ? Code.NOT_FOUND : Code.BAD_REQUEST;
          case REFUSED -> failure.isVersionGone() ? Code.VERSION_GONE : Code.REFUSED;
          case UNREACHABLE -> Code.UNAVAILABLE;
          case OUTCOME_UNKNOWN -> Code.OUTCOME_UNKNOWN;
        };
    return new ApiException(code, message);
  }

  HttpReply toResponse() {
    return HttpReply.json(code.status, new Json().put("error", code).put("message", getMessage()));
  }
}
