package dev.tidemark.tree;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A node's stored bytes. They are CBOR, as typed objects are, but of one fixed shape, so that a
 * server needs no CBOR library and every server encodes a node identically.
 *
 * <pre>
 * tag 55799  [1, "tidemark.TreeNode", {"level": int, "low": bytes, "high": bytes or null, "entries": bytes}]
 * </pre>
 *
 * <p>A root that states {@link TreeNode#maxNodeBytes} has a last field, {@code "max": int}. An
 * object of a map that is stored as sorted runs has the one field {@code "run": bytes}.
 */
public final class NodeCodec {
  /** No tree is higher. Version 0.2 took over trees of level 64, whose roots could then split. */
  private static final int MAX_LEVEL = 128;

  private static final int UNSIGNED_TYPE = 0x00;
  private static final int BYTES_TYPE = 0x40;
  private static final byte NULL = (byte) 0xf6;
  private static final byte END_OF_MAP = (byte) 0xff;
  private static final int MAX_HEAD_BYTES = 5;

  private static final byte[] PREFIX = toBytes("\331\331\367\203\001\161tidemark.TreeNode");
  private static final byte[] LEVEL_FIELD = toBytes("\277\145level");
  private static final byte[] LOW_FIELD = toBytes("\143low");
  private static final byte[] HIGH_FIELD = toBytes("\144high");
  private static final byte[] ENTRIES_FIELD = toBytes("\147entries");
  private static final byte[] MAX_FIELD = toBytes("\143max");
  private static final byte[] RUN_FIELD = toBytes("\277\143run");
  private static final int MAX_FIXED_BYTES = 68 + 5 * MAX_HEAD_BYTES;

  private NodeCodec() {}

  /** Returns whether the remaining bytes of {@code data} claim to be a node. */
  public static boolean isNode(ByteBuffer data) {
    return data.remaining() >= PREFIX.length
        && data.slice(data.position(), PREFIX.length).equals(ByteBuffer.wrap(PREFIX));
  }

  public static byte[] encode(TreeNode node) {
    byte[] highKey = node.highKey();
    int keyBytes = node.lowKey().length + (highKey == null ? 0 : highKey.length);
    ByteBuffer output = ByteBuffer.allocate(MAX_FIXED_BYTES + keyBytes + node.getSizeBytes());
    putHead(output.put(PREFIX).put(LEVEL_FIELD), UNSIGNED_TYPE, node.level());
    putBytes(output.put(LOW_FIELD), node.lowKey());
    if (highKey == null) {
      output.put(HIGH_FIELD).put(NULL);
    } else {
      putBytes(output.put(HIGH_FIELD), highKey);
    }
    putBytes(output.put(ENTRIES_FIELD), node.data());
    if (node.maxNodeBytes() != TreeNode.UNKNOWN_NODE_BYTES) {
      putHead(output.put(MAX_FIELD), UNSIGNED_TYPE, node.maxNodeBytes());
    }
    output.put(END_OF_MAP);
    return Arrays.copyOf(output.array(), output.position());
  }

  /**
   * Decodes the remaining bytes of {@code input}. Only {@link TreeChecker} compares the keys.
   *
   * @throws MalformedTreeException if they do not have a node's shape
   */
  public static TreeNode decode(ByteBuffer input) {
    try {
      skipExpected(input, PREFIX);
      int level = getHead(skipExpected(input, LEVEL_FIELD), UNSIGNED_TYPE);
      byte[] lowKey = getBytes(skipExpected(input, LOW_FIELD));
      byte[] highKey = null;
      if (skipExpected(input, HIGH_FIELD).get() != NULL) {
        highKey = getBytes(input.position(input.position() - 1));
      }
      byte[] data = getBytes(skipExpected(input, ENTRIES_FIELD));
      int maxNodeBytes = TreeNode.UNKNOWN_NODE_BYTES;
      if (input.remaining() > 1) {
        maxNodeBytes = getHead(skipExpected(input, MAX_FIELD), UNSIGNED_TYPE);
        if (maxNodeBytes < NodeLimits.MIN_NODE_BYTES || maxNodeBytes > NodeLimits.MAX_NODE_BYTES) {
          throw createException();
        }
      }
      if (level > MAX_LEVEL || input.get() != END_OF_MAP || input.hasRemaining()) {
        throw createException();
      }
      return TreeNode.of(level, lowKey, highKey, data).withMaxNodeBytes(maxNodeBytes);
    } catch (BufferUnderflowException e) {
      throw new MalformedTreeException("it is truncated", e);
    }
  }

  /** Returns whether the remaining bytes of {@code data} claim to be an object of a run map. */
  public static boolean isRunObject(ByteBuffer data) {
    return data.remaining() >= PREFIX.length + RUN_FIELD.length
        && isNode(data)
        && data.slice(data.position() + PREFIX.length, RUN_FIELD.length)
            .equals(ByteBuffer.wrap(RUN_FIELD));
  }

  /**
   * Encodes an object of a run map, whose content is the first {@code length} bytes of {@code
   * payload}.
   */
  public static byte[] encodeRunObject(byte[] payload, int length) {
    ByteBuffer head = ByteBuffer.allocate(MAX_HEAD_BYTES);
    putHead(head, BYTES_TYPE, length);
    return ByteBuffer.allocate(PREFIX.length + RUN_FIELD.length + head.position() + length + 1)
        .put(PREFIX)
        .put(RUN_FIELD)
        .put(head.flip())
        .put(payload, 0, length)
        .put(END_OF_MAP)
        .array();
  }

  /** Narrows {@code input} from a result of {@link #encodeRunObject} to its payload. */
  public static ByteBuffer viewRunPayload(ByteBuffer input) {
    int length = getHead(skipExpected(skipExpected(input, PREFIX), RUN_FIELD), BYTES_TYPE);
    if (length != input.remaining() - 1) {
      throw createException();
    }
    return input.limit(input.limit() - 1);
  }

  private static void putBytes(ByteBuffer output, byte[] bytes) {
    putHead(output, BYTES_TYPE, bytes.length);
    output.put(bytes);
  }

  private static void putHead(ByteBuffer output, int type, int argument) {
    if (argument < 24) {
      output.put((byte) (type | argument));
    } else if (argument <= 0xff) {
      output.put((byte) (type | 24)).put((byte) argument);
    } else if (argument <= 0xffff) {
      output.put((byte) (type | 25)).putShort((short) argument);
    } else {
      output.put((byte) (type | 26)).putInt(argument);
    }
  }

  private static byte[] getBytes(ByteBuffer input) {
    int length = getHead(input, BYTES_TYPE);
    if (length > input.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  private static int getHead(ByteBuffer input, int type) {
    int head = Byte.toUnsignedInt(input.get()) - type;
    int argument =
        switch (head) {
          case 24 -> Byte.toUnsignedInt(input.get());
          case 25 -> Short.toUnsignedInt(input.getShort());
          case 26 -> input.getInt();
          default -> head < 24 ? head : -1;
        };
    if (argument < 0) {
      throw createException();
    }
    return argument;
  }

  private static ByteBuffer skipExpected(ByteBuffer input, byte[] expected) {
    for (byte value : expected) {
      if (input.get() != value) {
        throw createException();
      }
    }
    return input;
  }

  private static MalformedTreeException createException() {
    return new MalformedTreeException("it is not a tree node");
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }
}
