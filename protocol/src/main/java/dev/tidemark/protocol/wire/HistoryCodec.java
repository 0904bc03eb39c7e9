package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.BackwardStep;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.Message.CommitList;
import dev.tidemark.protocol.Message.ListCommits;
import dev.tidemark.protocol.wire.TaggedFields.Tag;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of {@link ListCommits} and {@link CommitList}. */
final class HistoryCodec {
  private HistoryCodec() {}

  static void encodeRequest(ListCommits request, FieldWriter out) {
    CommitFilter filter = request.filter();
    out.putLong(request.afterTid()).putLong(request.maxTid()).putInt(request.maxCount());
    putNullableString(out, filter.label());
    putNullableString(out, filter.writer());
    putNullableString(out, filter.clientName());
    out.putLongs(filter.oids()).putBytes(filter.key()).putBoolean(filter.includesReferences());
  }

  static ListCommits decodeRequest(FieldReader in) {
    try {
      return new ListCommits(
          in.getLong(),
          in.getLong(),
          in.getInt(),
          new CommitFilter(
              getNullableString(in),
              getNullableString(in),
              getNullableString(in),
              in.getLongs(CommitFilter.MAX_OID_COUNT),
              in.getNullableBytes(),
              in.getBoolean()));
    } catch (IllegalArgumentException e) {
      throw new MalformedFrameException(String.valueOf(e.getMessage()));
    }
  }

  static void encodeReply(CommitList reply, FieldWriter out) {
    out.putLong(reply.floorTid()).putLong(reply.lastTid()).putInt(reply.commits().size());
    for (LoggedCommit commit : reply.commits()) {
      out.putBytes(commit.invalidation()).putBytes(commit.record().getBytes());
    }
    TaggedFields.putList(
        out,
        Tag.BACKWARD_STEPS,
        reply.backwardSteps(),
        (field, step) ->
            field.putLong(step.lastTid()).putLong(step.fromMicros()).putLong(step.toMicros()));
  }

  static CommitList decodeReply(FieldReader in) {
    long floorTid = in.getLong();
    long lastTid = in.getLong();
    List<LoggedCommit> commits = new ArrayList<>();
    for (int count = in.getCount(2 * Integer.BYTES, Integer.MAX_VALUE); count > 0; count--) {
      commits.add(new LoggedCommit(in.getBytes(), CommitRecord.wrapBytes(in.getBytes())));
    }
    List<BackwardStep> steps =
        TaggedFields.read(in)
            .getList(
                Tag.BACKWARD_STEPS,
                field -> new BackwardStep(field.getLong(), field.getLong(), field.getLong()));
    return new CommitList(floorTid, lastTid, commits, steps);
  }

  private static void putNullableString(FieldWriter out, @Nullable String value) {
    out.putBoolean(value != null);
    if (value != null) {
      out.putString(value);
    }
  }

  private static @Nullable String getNullableString(FieldReader in) {
    return in.getBoolean() ? in.getString() : null;
  }
}
