package dev.tidemark.objects.text;

import com.ibm.icu.util.VersionInfo;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The versions of the tokenizer that this process computes. Each starts with the number of its
 * rules, and has the version of the ICU4J on the class path, which an application's build may have
 * replaced.
 */
public final class TokenizerVersion {
  private static final String ICU_SUFFIX =
      "-icu" + VersionInfo.ICU_VERSION.getMajor() + "." + VersionInfo.ICU_VERSION.getMinor();

  private static final String WORDS_ONLY_PREFIX = "3-";

  /** A sentence for each dictionary: Chinese, Japanese, Thai, Lao, Khmer and Burmese. */
  private static final List<String> PROBE_SENTENCES =
      List.of(
          "我们喜欢音乐",
          "東京で本を買う",
          "ฉันทำงานที่บ้าน",
          "ຂ້ອຍເຮັດວຽກຢູ່ເຮືອນ",
          "ខ្ញុំធ្វើការនៅផ្ទះ",
          "ကျွန်တော်အိမ်မှာအလုပ်လုပ်တယ်");

  /**
   * The version of {@code Words.createKey}, and of the word indexes of release 0.4, which have no
   * {@link SearchKeys}.
   */
  public static final String WORDS_ONLY = "3" + ICU_SUFFIX;

  /**
   * The version of new word indexes. One ICU4J divides words differently if it lacks a dictionary,
   * or finds an LSTM model to use in its place. So this ends with a checksum of its results.
   */
  public static final String CURRENT = "4" + ICU_SUFFIX + "-" + computeProbeChecksum();

  private TokenizerVersion() {}

  /** Returns the version that this process computes for an index that stores {@code version}. */
  public static String findLocalVersion(String version) {
    return hasSearchKeys(version) ? CURRENT : WORDS_ONLY;
  }

  public static boolean hasSearchKeys(String version) {
    return !version.startsWith(WORDS_ONLY_PREFIX);
  }

  private static String computeProbeChecksum() {
    CRC32C checksum = new CRC32C();
    for (String sentence : PROBE_SENTENCES) {
      // Two methods may agree on a sentence, but hardly on its reversal.
      UnicodeWords.splitRun(
          sentence + new StringBuilder(sentence).reverse(),
          word -> checksum.update((word + " ").getBytes(StandardCharsets.UTF_8)));
    }
    return Long.toHexString(checksum.getValue());
  }
}
