package tessera.cli.http;

import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import tessera.cli.bundled.ExportDefaults;
import tessera.cli.command.Json;
import tessera.cli.run.ResumeCommand;
import tessera.cli.status.StatusJson;
import tessera.core.job.Arguments;
import tessera.protocol.Frames;
import tessera.protocol.JobSpec;
import tessera.protocol.Status;
import tessera.server.WorkerMemory;

/** Submitting, following and stopping jobs. */
final class JobEndpoints {
  private JobEndpoints() {}

  static Json status(ApiRequest request) {
    return StatusJson.of(request.leader().status());
  }

  static Json list(ApiRequest request) {
    return new Json().put("jobs", request.leader().jobs().stream().map(StatusJson::job).toList());
  }

  static Json describe(ApiRequest request) {
    for (Status.Job job : request.leader().jobs()) {
      if (job.name().equals(request.name())) {
        return StatusJson.job(job);
      }
    }
    throw new ApiException(ApiException.Code.NOT_FOUND, "there is no job named " + request.name());
  }

  static Json submit(ApiRequest request) {
    JsonBody body =
        JsonBody.parse(
            request.body(),
            "code",
            "arguments",
            "jar",
            "directory",
            "submission",
            "attach",
            "rerun",
            "min_workers",
            "checkpoint_every",
            "checkpoints",
            "store",
            "partitions",
            "memory",
            "priority");
    JobSpec spec = ExportDefaults.addTo(specification(request.name(), body), request.leader());
    if (body.flag("attach")) {
      spec = request.leader().attach(spec, body.flag("rerun"));
    } else if (body.flag("rerun")) {
      throw ApiException.badRequest("rerun needs attach");
    } else {
      request.leader().submit(spec);
    }
    request.names().submitted(spec.name(), spec.submission());
    return identify(spec);
  }

  private static JobSpec specification(String name, JsonBody body) {
    String directory = body.optionalText("directory").orElse("/");
    if (!directory.startsWith("/")) {
      throw ApiException.badRequest("directory must be an absolute path");
    }
    byte[] jar = Base64.getDecoder().decode(body.optionalText("jar").orElse(""));
    Frames.checkSize("the jar", jar.length);
    String checkpoints = body.optionalText("checkpoints").orElse("");
    String store = body.optionalText("store").orElse("");
    Optional<String> memory = body.optionalText("memory");
    return new JobSpec(
            name,
            body.optionalNumber("submission")
                .orElseGet(() -> ThreadLocalRandom.current().nextLong()),
            body.text("code"),
            jar,
            body.texts("arguments"),
            directory,
            body.count("min_workers", 1, 1),
            body.count("checkpoint_every", 0, JobSpec.AUTOMATIC),
            checkpoints.isEmpty() ? "" : Arguments.resolve(directory, checkpoints),
            body.count("partitions", 1, 0),
            memory
                .map(size -> WorkerMemory.parseSize("memory", size))
                .orElse(JobSpec.DEFAULT_MEMORY))
        .withPriority(body.count("priority", Integer.MIN_VALUE, 0))
        .withStore(store.isEmpty() ? "" : Arguments.resolve(directory, store));
  }

  static Json submission(ApiRequest request) {
    JobSpec spec = request.leader().specification(request.name());
    return identify(spec)
        .put("code", spec.code())
        .put("arguments", spec.arguments())
        .put("directory", spec.directory());
  }

  static Json submissions(ApiRequest request) {
    List<Long> all = request.leader().submissions(request.name());
    return new Json().put("submissions", all.stream().map(String::valueOf).toList());
  }

  private static Json identify(JobSpec spec) {
    return new Json().put("name", spec.name()).put("submission", String.valueOf(spec.submission()));
  }

  static Json events(ApiRequest request) {
    long after = request.number("after", 0);
    return StatusJson.events(request.leader().watch(request.name(), after), after);
  }

  static Json cancel(ApiRequest request) {
    // The newest first: it may be about to take the place of the other.
    meantBy(request).reversed().forEach(number -> request.leader().cancel(request.name(), number));
    return new Json();
  }

  static Json resume(ApiRequest request) {
    long meant = meantBy(request).getFirst();
    JobSpec spec = request.leader().specification(request.name());
    request.leader().resume(request.name(), meant);
    ResumeCommand.requireSaved(request.leader(), spec);
    return new Json();
  }

  private static List<Long> meantBy(ApiRequest request) {
    Optional<Long> given =
        request.body().length == 0
            ? Optional.empty()
            : JsonBody.parse(request.body(), "submission").optionalNumber("submission");
    return given
        .map(List::of)
        .orElseGet(() -> request.names().submissionsMeantBy(request, /* toControl= */ true));
  }
}
