package org.example;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringTokenizer;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Fields;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.Tables;

/**
 * An inverted index of documents with the columns {@code id} and {@code text}, in CSV, Parquet or
 * tab-separated text. For each word, in lower case, it writes the ids of the documents that have
 * it. A second output, {@code lengths}, has the number of words in each document.
 */
public final class InvertedIndex implements Job {
  private static final String SEPARATORS = " \t\r\n.,;:!?\"()";

  private record Document(long id, String text) {
    static Document parse(Fields row) {
      return new Document(row.getLong(0), row.isNull(1) ? "" : row.getString(1));
    }
  }

  @Override
  public Program declare(Tables tables, Options options) {
    Records<Document> documents =
        Records.declare(
            tables,
            "documents",
            Records.columns(FileInput.from(options), List.of("id", "text"), Document::parse));
    ObjectTable<String, Postings> index =
        tables.objects("index", Codec.STRING, Postings.CODEC, Postings::addAll);
    Output postings = tables.output(List.of(Column.text("word"), Column.text("documents")));
    Output lengths = tables.output("lengths", List.of(Column.int64("id"), Column.int64("words")));

    var invert =
        tables.kernel(
            "invert",
            partition ->
                partition
                    .of(documents)
                    .forEach(
                        document -> {
                          Postings one = new Postings(new long[] {document.id});
                          StringTokenizer words = wordsOf(document.text);
                          long length = 0;
                          for (; words.hasMoreTokens(); length++) {
                            partition.of(index).update(words.nextToken(), one);
                          }
                          partition.of(lengths).add(document.id).add(length).endLine();
                        }));
    var write =
        tables.kernel(
            "write",
            partition -> {
              Output.Lines lines = partition.of(postings);
              partition
                  .of(index)
                  .forEach((word, ids) -> lines.add(word).add(ids.toString()).endLine());
            });

    return controller -> {
      controller.round(invert);
      controller.pass(write);
    };
  }

  static StringTokenizer wordsOf(String text) {
    return new StringTokenizer(text.toLowerCase(Locale.ROOT), SEPARATORS);
  }

  /** A set of ids. Merging only appends, and encoding sorts, so the order of merges never shows. */
  static final class Postings {
    static final Codec<Postings> CODEC = Codec.LONGS.as(Postings::new, Postings::sorted);

    private long[] ids;
    private int size;

    Postings(long[] ids) {
      this.ids = ids;
      size = ids.length;
    }

    Postings addAll(Postings other) {
      if (size + other.size > ids.length) {
        ids = Arrays.copyOf(ids, 2 * (size + other.size));
      }
      System.arraycopy(other.ids, 0, ids, size, other.size);
      size += other.size;
      return this;
    }

    long[] sorted() {
      Arrays.sort(ids, 0, size);
      int distinct = 0;
      for (int i = 0; i < size; i++) {
        if (distinct == 0 || ids[i] != ids[distinct - 1]) {
          ids[distinct++] = ids[i];
        }
      }
      size = distinct;
      return size == ids.length ? ids : Arrays.copyOf(ids, size);
    }

    @Override
    public String toString() {
      StringBuilder text = new StringBuilder();
      for (long id : sorted()) {
        text.append(text.isEmpty() ? "" : ",").append(id);
      }
      return text.toString();
    }
  }
}
