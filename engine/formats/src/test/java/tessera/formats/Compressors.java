package tessera.formats;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.GZIPOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream.BlockSize;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream.Parameters;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.compress.Lz4Codec;
import org.apache.hadoop.io.compress.SnappyCodec;

/** Compresses as other tools do. */
enum Compressors {
  GZIP(".gz"),
  ZSTD(".zst"),
  BZIP2(".bz2"),
  LZ4(".lz4"),
  LZ4_LINKED_BLOCKS(".lz4"),
  HADOOP_LZ4(".lz4"),
  HADOOP_SNAPPY(".snappy");

  final String extension;

  Compressors(String extension) {
    this.extension = extension;
  }

  /** One frame, member or stream for each text, as {@code cat} would join them. */
  byte[] compress(byte[]... texts) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    for (byte[] text : texts) {
      try (OutputStream out = open(file)) {
        out.write(text);
      }
    }
    return file.toByteArray();
  }

  private OutputStream open(OutputStream file) throws IOException {
    return switch (this) {
      case GZIP -> new GZIPOutputStream(file);
      case ZSTD -> new ZstdOutputStream(file).setChecksum(true);
      case BZIP2 -> new BZip2CompressorOutputStream(file, 1);
      case LZ4 -> new LZ4FrameOutputStream(file);
      case LZ4_LINKED_BLOCKS ->
          new FramedLZ4CompressorOutputStream(
              file, new Parameters(BlockSize.K64, true, false, /* withBlockDependency= */ true));
      case HADOOP_LZ4 -> {
        Lz4Codec codec = new Lz4Codec();
        codec.setConf(new Configuration(false));
        yield codec.createOutputStream(file);
      }
      case HADOOP_SNAPPY -> {
        SnappyCodec codec = new SnappyCodec();
        codec.setConf(new Configuration(false));
        yield codec.createOutputStream(file);
      }
    };
  }
}
