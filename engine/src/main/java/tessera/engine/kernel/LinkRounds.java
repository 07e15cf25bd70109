package tessera.engine.kernel;

import java.io.IOException;
import java.nio.ByteBuffer;
import tessera.api.Links;
import tessera.engine.step.Lanes;

/** One table of links, as one worker's rounds use it during one epoch. */
interface LinkRounds {
  /** The links of a kernel's partition. Asked for at most once by each kernel. */
  Links.View view(KernelPartition partition);

  /** The second sending stage of every round, once all of this worker's kernels have returned. */
  void send(Lanes lanes) throws IOException;

  /**
   * Takes a parcel that began with {@code Parcels.Kind.LINKS.begin(buffer, links.index())}, from
   * just after that header. The rules are those of {@link tessera.engine.step.Step#receive}.
   */
  void receive(ByteBuffer parcel);
}
