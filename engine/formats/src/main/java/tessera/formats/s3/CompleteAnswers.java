package tessera.formats.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/**
 * Has the SDK repeat a request whose answer does not hold its result. S3 sends "200 OK" before it
 * does slow work, so the status alone proves nothing, and the SDK would take an empty body for a
 * finished copy or an empty listing. Nor does "404 Not Found", which a proxy in front of the store
 * may send while it has no route there.
 */
final class CompleteAnswers implements ExecutionInterceptor {
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    SdkHttpResponse answer = context.httpResponse();
    if (answer.statusCode() == S3Key.NOT_FOUND
        && !(context.request() instanceof HeadObjectRequest)) {
      return bodyWith("<Code>", context);
    }
    if (!answer.isSuccessful()) {
      return context.responseBody();
    }
    return switch (context.request()) {
      case CopyObjectRequest _, UploadPartCopyRequest _, CompleteMultipartUploadRequest _ ->
          bodyWith("<ETag", context);
      case CreateMultipartUploadRequest _ -> bodyWith("<UploadId", context);
      case ListObjectsV2Request _ -> bodyWith("<ListBucket", context);
      case ListMultipartUploadsRequest _ -> bodyWith("Result", context);
      case PutObjectRequest _, UploadPartRequest _ -> {
        require(has(answer, "ETag"), answer);
        yield context.responseBody();
      }
      case HeadObjectRequest _ -> {
        require(
            has(answer, "Content-Length") && (has(answer, "ETag") || has(answer, "Last-Modified")),
            answer);
        yield context.responseBody();
      }
      case SdkRequest _ -> context.responseBody();
    };
  }

  /** The whole body, if it has this text or reports an error, which the SDK then throws. */
  private static Optional<InputStream> bodyWith(String result, Context.ModifyHttpResponse context) {
    byte[] body;
    try (InputStream in = context.responseBody().orElseGet(InputStream::nullInputStream)) {
      body = in.readAllBytes();
    } catch (IOException e) {
      throw RetryableException.create("the store's answer broke off: " + e.getMessage(), e);
    }
    String text = new String(body, ISO_8859_1).strip();
    require(
        text.endsWith(">") && (text.contains(result) || text.contains("<Error>")),
        context.httpResponse());
    return Optional.of(new ByteArrayInputStream(body));
  }

  private static boolean has(SdkHttpResponse answer, String header) {
    return answer.firstMatchingHeader(header).isPresent();
  }

  private static void require(boolean complete, SdkHttpResponse answer) {
    if (!complete) {
      throw RetryableException.create(
          answer.isSuccessful()
              ? "the store answered \"OK\" without a result"
              : "the answer \"404 Not Found\" is not from an S3 store; check AWS_ENDPOINT_URL and any proxy");
    }
  }
}
