package dev.tidemark.server.commit.admission;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message.Refused;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Start-time fair queueing (F3) with {@link LoadShedding}. Each flow is a FIFO queue, and the flows
 * with waiting items get equal amounts of work. The commit scheduler owns it.
 *
 * @param <T> the items
 * @param <S> the owner's state for each flow
 */
final class FairQueue<T, S> {
  private static final long IDLE_FLOW_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Item<T>(T value, long work, long enqueueNanos, long enqueueServiceNanos) {}

  /** The queue of one {@link FlowKey}. */
  static final class Flow<T, S> {
    final FlowKey key;
    final S state;
    private final Deque<Item<T>> items = new ArrayDeque<>(2);
    private long startTag;
    private long finishTag;
    private long arrivalIndex;
    private long lastUseNanos;
    private boolean suspended;

    private Flow(FlowKey key, S state) {
      this.key = key;
      this.state = state;
    }

    boolean isSuspended() {
      return suspended;
    }

    T getFirstItem() {
      return items.getFirst().value();
    }
  }

  private final Map<FlowKey, Flow<T, S>> flows = new LinkedHashMap<>();

  /** The flows that have items and are not suspended. */
  private final NavigableSet<Flow<T, S>> readyFlows =
      new TreeSet<>(
          Comparator.<Flow<T, S>>comparingLong(flow -> flow.startTag)
              .thenComparingLong(flow -> flow.arrivalIndex));

  private final Scheduler scheduler;
  private final ServiceClock serviceClock;
  private final AdmissionStatistics statistics;
  private final Supplier<S> stateFactory;
  private final BiConsumer<T, Refused> onShed;
  private long virtualTime;
  private long arrivalCount;
  private boolean checkScheduled;

  FairQueue(
      Scheduler scheduler,
      ServiceClock serviceClock,
      AdmissionStatistics statistics,
      Supplier<S> stateFactory,
      BiConsumer<T, Refused> onShed) {
    this.scheduler = scheduler;
    this.statistics = statistics;
    this.stateFactory = stateFactory;
    this.onShed = onShed;
    this.serviceClock = serviceClock;
  }

  Flow<T, S> addItem(FlowKey key, long work, T value, long nowNanos) {
    Flow<T, S> flow = flows.get(key);
    if (flow == null) {
      flow = new Flow<>(key, stateFactory.get());
      flows.put(key, flow);
    }
    flow.lastUseNanos = nowNanos;
    flow.items.add(new Item<>(value, work, nowNanos, serviceClock.getElapsedNanos()));
    statistics.queuedCount.incrementAndGet();
    if (flow.items.size() == 1) {
      markReady(flow);
    }
    if (!checkScheduled) {
      checkScheduled = true;
      scheduler.schedule(LoadShedding.CHECK_INTERVAL_NANOS, this::checkFlows);
    }
    return flow;
  }

  /** Returns the flows whose first item may be served, in the order of their turns. */
  Iterable<Flow<T, S>> getReadyFlows() {
    return readyFlows;
  }

  int getReadyFlowCount() {
    return readyFlows.size();
  }

  boolean hasReadyFlow() {
    return !readyFlows.isEmpty();
  }

  /** Removes the first item of a ready flow, and charges its work to that flow. */
  T serveFlow(Flow<T, S> flow, long nowNanos) {
    readyFlows.remove(flow);
    Item<T> item = flow.items.remove();
    virtualTime = Math.max(virtualTime, flow.startTag);
    flow.finishTag = virtualTime + item.work();
    flow.lastUseNanos = nowNanos;
    markReady(flow);
    serviceClock.recordService(nowNanos);
    statistics.queuedCount.decrementAndGet();
    statistics.queueNanos.addAndGet(nowNanos - item.enqueueNanos());
    return item.value();
  }

  /** Removes an item that will not be served. Returns false if it has left the queue. */
  boolean removeItem(FlowKey key, Predicate<T> selector) {
    Flow<T, S> flow = flows.get(key);
    if (flow == null) {
      return false;
    }
    Optional<Item<T>> found =
        flow.items.stream().filter(item -> selector.test(item.value())).findFirst();
    found.ifPresent(item -> dropItem(flow, item));
    return found.isPresent();
  }

  /** A suspended flow keeps its items, and has no turns. */
  void setSuspended(Flow<T, S> flow, boolean suspended) {
    if (flow.suspended != suspended) {
      readyFlows.remove(flow);
      flow.suspended = suspended;
      markReady(flow);
    }
  }

  /** Returns how long the first item of the flow {@code key} has waited, or 0. */
  long getWaitNanos(FlowKey key, long nowNanos) {
    Flow<T, S> flow = flows.get(key);
    return flow == null || flow.items.isEmpty()
        ? 0
        : nowNanos - flow.items.getFirst().enqueueNanos();
  }

  /** Empties the queue, and returns its items. */
  List<T> removeAllItems() {
    List<T> values = new ArrayList<>();
    for (Flow<T, S> flow : flows.values()) {
      flow.items.forEach(item -> values.add(item.value()));
      flow.items.clear();
    }
    flows.clear();
    readyFlows.clear();
    statistics.queuedCount.addAndGet(-values.size());
    return values;
  }

  private void dropItem(Flow<T, S> flow, Item<T> item) {
    flow.items.remove(item);
    statistics.queuedCount.decrementAndGet();
    if (flow.items.isEmpty()) {
      readyFlows.remove(flow);
    }
  }

  private void markReady(Flow<T, S> flow) {
    if (!flow.items.isEmpty() && !flow.suspended) {
      flow.startTag = Math.max(virtualTime, flow.finishTag);
      flow.arrivalIndex = ++arrivalCount;
      readyFlows.add(flow);
    }
  }

  private void checkFlows() {
    long nowNanos = scheduler.getNanos();
    flows
        .values()
        .removeIf(
            flow -> flow.items.isEmpty() && nowNanos - flow.lastUseNanos > IDLE_FLOW_TIMEOUT_NANOS);
    List<Flow<T, S>> delayedFlows =
        flows.values().stream()
            .filter(
                flow -> flow.key.isSheddable() && LoadShedding.isDelayed(getServiceWaitNanos(flow)))
            .toList();
    if (LoadShedding.isOverloaded(delayedFlows.size())) {
      delayedFlows.forEach(flow -> shedOverdueItems(flow, delayedFlows.size()));
    }
    checkScheduled = !flows.isEmpty();
    if (checkScheduled) {
      scheduler.schedule(LoadShedding.CHECK_INTERVAL_NANOS, this::checkFlows);
    }
  }

  private void shedOverdueItems(Flow<T, S> flow, int delayedFlowCount) {
    while (!flow.items.isEmpty()) {
      Item<T> item = flow.items.getFirst();
      long waitNanos = getServiceWaitNanos(flow);
      if (!LoadShedding.isOverdue(waitNanos, item.work())) {
        return;
      }
      dropItem(flow, item);
      statistics.shedCount.incrementAndGet();
      onShed.accept(item.value(), LoadShedding.createRefusal("the primary", delayedFlowCount));
    }
  }

  private long getServiceWaitNanos(Flow<T, S> flow) {
    return flow.items.isEmpty()
        ? 0
        : serviceClock.getElapsedNanos() - flow.items.getFirst().enqueueServiceNanos();
  }
}
