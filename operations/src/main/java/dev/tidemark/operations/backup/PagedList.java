package dev.tidemark.operations.backup;

import dev.tidemark.operations.Parallel;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.CborRecords;
import dev.tidemark.operations.repository.Repository;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An immutable list in a manifest, whose older items are in files of their own. So the manifest,
 * which a following backup writes every second, stays small.
 *
 * @param pages CBOR sequences of items
 * @param tail the items after those of the pages
 */
record PagedList<T>(List<ArchiveFile> pages, List<T> tail) {
  static final int PAGE_ITEM_COUNT = 512;

  private static final int READ_CONCURRENCY = 16;

  static <T> PagedList<T> createEmpty() {
    return new PagedList<>(List.of(), List.of());
  }

  /** Writes the pages that become full. The last item always stays in the tail. */
  PagedList<T> addItems(Repository repository, List<T> items) throws IOException {
    List<ArchiveFile> newPages = new ArrayList<>(pages);
    List<T> rest = Stream.concat(tail.stream(), items.stream()).toList();
    for (; rest.size() > PAGE_ITEM_COUNT; rest = rest.subList(PAGE_ITEM_COUNT, rest.size())) {
      List<T> page = rest.subList(0, PAGE_ITEM_COUNT);
      newPages.add(
          repository.writeFile(
              FileNames.createPageName(),
              output -> CborRecords.<T>writeRecords(output, page::forEach)));
    }
    return new PagedList<>(newPages, List.copyOf(rest));
  }

  PagedList<T> skipPages(int pageCount) {
    return new PagedList<>(pages.subList(pageCount, pages.size()), tail);
  }

  PagedList<T> removeLastItem() {
    return new PagedList<>(pages, tail.subList(0, tail.size() - 1));
  }

  /**
   * Removes the leading items that match {@code filter}, as far as that needs no new page.
   *
   * @param removedItems receives them
   */
  PagedList<T> removePrefix(
      Repository repository, Class<T> type, Predicate<T> filter, Collection<T> removedItems)
      throws IOException {
    for (int index = 0; index < pages.size(); index++) {
      List<T> items = readPage(repository, pages.get(index), type);
      if (!items.stream().allMatch(filter)) {
        return new PagedList<>(pages.subList(index, pages.size()), tail);
      }
      removedItems.addAll(items);
    }
    tail.stream().takeWhile(filter).forEach(removedItems::add);
    return new PagedList<>(List.of(), tail.stream().dropWhile(filter).toList());
  }

  List<T> readItems(Repository repository, Class<T> type) {
    return Stream.concat(
            Parallel.map(pages.stream(), READ_CONCURRENCY, page -> readPage(repository, page, type))
                .flatMap(List::stream),
            tail.stream())
        .toList();
  }

  private static <T> List<T> readPage(Repository repository, ArchiveFile page, Class<T> type)
      throws IOException {
    List<T> items = new ArrayList<>();
    CborRecords.readRecords(
        new ByteArrayInputStream(repository.readFile(page)),
        type,
        records -> records.forEachRemaining(items::add),
        reason -> repository.createDamageError(page, reason));
    return items;
  }
}
