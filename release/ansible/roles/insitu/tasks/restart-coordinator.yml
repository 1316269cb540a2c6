- name: Begin with a warm standby
  ansible.builtin.import_tasks: standby.yml

- name: Restart {{ coordinator.name }}
  ansible.builtin.systemd: {name: "insitu@{{ coordinator.name }}", state: restarted}

- name: Wait for it
  ansible.builtin.import_tasks: ready.yml
  vars: {awaited: ["{{ coordinator }}"]}

- name: End with a warm standby
  ansible.builtin.import_tasks: standby.yml
