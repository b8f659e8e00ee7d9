"""Runs many trials at once on one thread, each on its own port."""

import contextlib
import heapq
import itertools
import os
import resource
import select
import socket
import time

from network_namespace import call_on_new_thread
from tcp_trial import Trial

# The CPU time that starting a case causes later is several times that of the start itself.
START_INTERVAL = 0.002
MAX_LAG = 0.003


class EventLoop:
    def __init__(self):
        self.epoll, self.handlers, self.timers = select.epoll(), {}, []
        self.timer_ids = itertools.count()

    def watch_descriptor(self, descriptor, handler, events=select.EPOLLIN | select.EPOLLOUT):
        """Calls `handler` after each change of the descriptor's state, until it is closed."""
        self.handlers[descriptor] = handler
        self.epoll.register(descriptor, events | select.EPOLLET)

    def call_later(self, delay, function, *arguments):
        heapq.heappush(self.timers, (time.monotonic() + delay, next(self.timer_ids), function, arguments))

    def write_later(self, delay, descriptor, packet):
        if delay:
            self.call_later(delay, os.write, descriptor, packet)
        else:
            os.write(descriptor, packet)

    def run_until_idle(self):
        while self.timers:
            for descriptor, _ in self.epoll.poll(max(0, self.timers[0][0] - time.monotonic())):
                self.handlers[descriptor]()
            current_time = time.monotonic()
            while self.timers and self.timers[0][0] <= current_time:
                _, _, function, arguments = heapq.heappop(self.timers)
                function(*arguments)


class TrialRunner:
    def __init__(self, paths):
        self.paths, self.loop, self.trials_by_port = paths, EventLoop(), {}
        self.ports = itertools.count(2000)
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        for path_index, path in enumerate(paths):
            for (link, direction), (descriptor, _) in path.devices.items():
                self.watch_link(path_index, link, direction, descriptor)

    def watch_link(self, path_index, link, direction, descriptor):
        port_offset = 22 if direction == "outbound" else 20

        def relay_packets():
            with contextlib.suppress(BlockingIOError):
                while packet := os.read(descriptor, 2000):
                    if packet[0] == 0x45 and packet[9] == socket.IPPROTO_TCP:
                        trial = self.trials_by_port[packet[port_offset] << 8 | packet[port_offset + 1]][path_index]
                        if not trial.is_finished:
                            trial.relay_packet(link, direction, packet)

        self.loop.watch_descriptor(descriptor, relay_packets, select.EPOLLIN)

    def run_cases(self, cases):
        """Runs each (dialog, fault) on all paths at the same time. Returns the trials of each case, by path."""
        results = []

        def start_next_case(due_time):
            # A loop that is late starts nothing, so a slow machine runs fewer cases at once.
            lag = time.monotonic() - due_time
            if lag < MAX_LAG:
                port = next(self.ports)
                results.append([Trial(self.loop, path, port, *cases[len(results)]) for path in self.paths])
                self.trials_by_port[port] = results[-1]
            if len(results) < len(cases):
                delay = START_INTERVAL if lag < MAX_LAG else 2 * lag
                self.loop.call_later(delay, start_next_case, time.monotonic() + delay)

        if cases:
            self.loop.call_later(0, start_next_case, time.monotonic())
            call_on_new_thread(self.loop.run_until_idle)  # Trials move the thread between namespaces.
        return results
